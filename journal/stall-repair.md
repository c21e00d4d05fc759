# Stall repair without a feedback loop, and rate limits

## Problem

A broadcast counted as stalled at the latest four timeouts after its header, whether or not rows were arriving. Every storage node then
reported, and the producer reassigned up to 1.5 K rows, each forwarded to every server. Each retry of the producer, from 2 s on, renewed
that budget. Lateness therefore created work, which created lateness.

It showed on a starved machine (load average 86, 6 + 6 servers): a storage node received 30 to 40 MiB per 8 MiB block instead of 10.2 and
used 270 to 410 ms instead of 90, and four networks of five never recovered.

## Options

| Option | Why not |
|---|---|
| Longer timeouts | The loop starts later, and every real failure waits longer |
| Push 1.5 K rows and never repair | A fifth more traffic on every block, and over the budget of 1.5 times the block with proofs |
| Repair only the rows of disconnected forwarders | A paused or malicious forwarder stays connected |

## Decision

A failed third leaves a known number of rows: 186 of 320 at the reference size. **A server that holds fewer is late, not failed.**

1. The producer ignores reports below that number.
2. Below it, a server stalls only when no row of this or a lower height arrives. Above it, faulty forwarders could trickle rows, so the wait stays bounded.
3. A retry renews the repair budget only after a storage link changed, or after 8, 16 and 32 s.

| Bytes received per block, relative to the steady state | Before | After |
|---|---|---|
| Simulated: links slow down 6 times (`TestLatenessAddsNoTraffic`; changes 1 and 2) | 1.25 | 1.00 |
| Simulated: five blocks at once; every relay paused for 12 s | 1.00 | 1.00 |
| Processes: one block and then five at once, 24 + 8 servers on two contended cores, one run each | 1.10 | 1.01 |

The guess that a burst alone starts the loop was wrong: with free CPU time it did not. It takes a slowdown, which a burst causes on a
saturated machine. In the last row a storage node used 118 ms per block before and 147 after, in runs a minute apart whose noise is of that
size; the same two binaries used 108 and 115 ms in the steady state. Within one run on 8 cores, a block of a burst costs 1.1 times a steady
one ([runtime-tuning.md](runtime-tuning.md), last row). The starved run was not repeated, and change 3 has only its test.

What remains: with 18 servers on one core, blocks still stall above the guaranteed rows. The producer then sent 12.6 MiB per block instead of
10.6, and a storage node received 10.35 instead of 10.2.

With a full cache, a burst of five peaks at 233 MiB on a storage node and 333 MiB on a relay (6 + 6 servers, 300 light nodes). A storage node
drops blocks older than 30 s while its blocks and decoders exceed 176 MiB.

## Where the rate limits apply

| Charge a block at | Fault |
|---|---|
| Its header | Headers without data, which light nodes can offer, would take an honest block's tokens. Catch-up would need exceptions |
| Its certificate | Bad and uncertified blocks would be free |
| Its first data, or a fraud proof from a peer (chosen) | |

A block that most servers of the role have signed is free, which is all that catch-up needs. Recovered blocks have buckets of their
own, because a producer at its limit would otherwise stop a recovery. The price is that a producer which fills skipped heights can reach twice the
rate. The repair of relay certificates adds at most its own 2 MiB/s if the storage nodes collude.
