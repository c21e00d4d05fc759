# Sampling on demand, and what it costs

## Problem

A wallet could not check a block from before its install, or more than an hour old: the wait timed out. Following every
block cost 426 MB a day. The targets were 2 s for an 8 MiB block that no relay caches, and under 5 MB a day when idle.

## What an idle node keeps

| Option | Idle traffic | One check |
|---|---|---|
| Stay subscribed, and sample nothing | About 33 MB a day: announcements of about 1.5 kB each (estimated from the runs below) | No dial |
| Keep the connections and poll | About 4 MB a day before TCP headers, and several times that with them (estimated); the radio never sleeps | No dial |
| Hold no connection (chosen) | 0 | 12 dials |

A node stays connected for 20 s after its last verdict. That lets consecutive checks share their dials, and is longer
than the 10 s in which a fraud proof arrives. On a loaded network it costs about 8 kB of announcements.

## Runs

`experiments/walletcost` against devnets with 12 storage nodes and 8 MiB blocks, on loopback without TLS. The machine,
an 8-core AMD EPYC, was shared, with load averages of 37 to 85. Each check is by a fresh node and includes its dials.
For "uncached", every relay was restarted without its `shards` directory.

| Relays | Network | Block | Time to the verdict | Down; up |
|---|---|---|---|---|
| 12 | A block every 4 s | every block | | 18,989; 103 B per block |
| 36 | A block every 4 s | every block | | 18,957; 96 B per block |
| 12 | A block every 4 s | cached | 190 ms | 33.9; 4.5 kB |
| 36 | A block every 4 s | cached | 189 ms | 34.0; 7.0 kB |
| 12 | A block every 4 s | uncached | 233, 209, 253 ms | 32.6; 4.5 kB |
| 36 | A block every 4 s | uncached | **7,006**, 1,530, 207 ms | 32 to 42; 7.0 to 7.2 kB |
| 36 | Idle | uncached | 317, 297, 261, 251, 256 ms | 24.9; 6.9 kB |

The 7 s check misses the target. It began 12 s after all 36 relays had been started at once, without a wait for their
readiness, and the load average was 85 after that run. The last row waited for readiness but also had no load, so the
cause was not isolated. No run had network delay.

## Requests delayed new blocks

The guess was that the relays' separate queues for old heights were enough. They were not: with 240 open requests, a
new block had no verdict after 1 s in each of three simulated runs. A query costs 256 of a connection's 4,000 units a
second, and an entry reads a client that exceeds the quota more slowly, its circuits for new blocks included. Pacing
the node's queries at 5 a second, with a burst of 16, fixed it by itself in eight runs of eight
(`TestRequestsForOldBlocksDoNotDelayNewOnes`).

## Smaller decisions

- A request expires after a minute and each waiter repeats it, so nothing counts waiters, and `POST` needs no
  cancellation. An abandoned wait costs up to 80 s of connections.
- Bytes are counted below TLS, because twelve handshakes are a large part of one check. Browsers expose only messages.
- `Resume` waits for a store that another process has locked, and reports that in the status. Returning an error would
  have added a checked exception to every Android caller. The node does not reread what that process stored.
