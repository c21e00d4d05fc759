# The cost of unobtainable blocks

## Problem

A certified but withheld block made every server search for it, repeatedly:

- One fetch asked every peer for its shards and for the root list, and `FetchShard` then did both again for the whole block.
- Each request was repeated for 3 s while the peer answered `busy`, as colluding servers do.
- Custody repair retried each block, and a relay fetched again for each batch of circuits.

## Changes

1. Bounded requests.
   - A server repeats only shard transfers after `busy`. Readers still repeat every request.
   - Before it fetches a block that it never verified, a server probes up to 16 storage nodes and 16 relays, and 3 of each on a retry.
     It asks the others only if one of them claims a shard.
   - Retries of a block back off from 250 ms to 30 s, and the failed retries of all blocks share a rate of one per 2 s.
     Recovery resets the backoff, so a relay always asks its peers before it asks light nodes.
   - Pull rounds for unavailable blocks probe 2 peers instead of 6, and share a rate of 1 per second instead of 8.
2. The recovery scheduler wakes on events and deadlines, and otherwise once a second instead of ten times.

Measured on 4 shared cores with 100 storage nodes (75 colluding), 12 relays and 50 light nodes. The producer withholds 10 certified
blocks of 64 KiB, one per second, and publishes an honest block about 22 s later. CPU is the range of 5 s intervals after the
last withheld block, in cores for the whole role. Each row is one run; the parts of change 1 were not measured separately.

| | Storage nodes | Relays | Verdict p99 of honest blocks |
|---|---|---|---|
| Before (cores saturated) | 3.3 to 3.5 | 0.45 to 0.53 | 5,150 ms |
| Change 1 | 0.70 to 0.83 | 0.26 to 0.27 | 520 ms |
| Changes 1 and 2 | 0.48 to 0.61 | 0.20 to 0.26 | 394 ms |

Colluding exits now decrypt their copy of the requests in batches, every 250 ms or every 20 ms during an attack. That gain was not measured.

## Not changed

- A recovery's collectors poll every relay five times a second. Recovery slots bound their number. Slower polls would leave too
  little margin between the 4 s release interval and the 5 s idle timeout.
- A peer that falsely claims a shard still causes a search of all servers, at the rate of the retries.
- Redials. With 34 of 100 storage nodes killed (`storage-crash`), `maintainLink` took 25 ms per survivor in an 18 s profile.
  During `churn`, a storage node used 0.5% of a core: 9% of that in dials, 9% in accepted handshakes, and under 3% in answering requests.
- A colluding relay holds each attacked square for 12 s. With 8 MiB blocks every 2 s and 30 light nodes, the largest relay reached
  401 MiB in `withhold-all-collude` and 494 MiB in `bad-encoding`, and the largest storage node 82 and 178 MiB.
