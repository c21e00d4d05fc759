# The reference load on 32 cores

## Problem

The first run of 200 storage nodes, 64 relays and 50,000 light nodes never finished starting. It stayed at 100% CPU without a block
and opened 2 M connections in 200 s. Most later failures had the same shape: a delay causes timeouts, timeouts cause work, and the work
sustains the delay. A change of entry costs 32 circuits, about ten blocks' worth of a node's CPU time on both sides.

All figures are single runs on 32-vCPU AMD EPYC virtual machines, some with AVX-512 and 64 GiB, some without and with 128 GiB. Several
changes went into each run, because a run takes 3 to 4 minutes, so only the rows that say so isolate one change.

## What was tried, in order

| Finding | Change | Result |
|---|---|---|
| Without blocks every audit verified 23 signatures; each late sample extended its whole block again (21% of a relay's CPU) | Spot checks, lazy squares, exact timers, timeouts extended by the node's own lag | Still no start-up: signatures were 34% of swarm CPU |
| The entry chose new witnesses for each signed audit | Stable witnesses (with a smaller start-up batch) | Start-up in 67 s. Then out of memory at 64 GiB |
| First-touch page faults cost 5.7 core-s per GB, or 1.0 with huge pages, and the servers' caches grow by 2.1 GB per block | Huge pages for blocks | Still 130 of 350 core-s in the first three blocks |
| A late greeting looked like a clock offset; a beacon overtook its head's announcement | Both fixed; relays pace new connections | 50,000 nodes at 8 s still collapsed: writes to clients were 25% of relay CPU |
| Incomplete bundles were flushed after 100 ms, so slowness multiplied the writes; slow exits were hinted, which replaced circuits | 1 s bundle timeout, shared packets, no scoring of slow rounds, huge pages for heaps | 30,000 nodes at 8 s stable with 24 storage nodes; p99 2.0 s from block 4 |
| Starved relays miss audits | Swarms at low priority; audit deadline from the last beacons | No visible gain; that host also lost a fifth of its CPU to other tenants |
| A few entry changes made every relay restore squares in a loop | Late samples from single rows | Relay peak memory 625 to 370 MiB; 92,431 instead of 51,076 verdicts on six blocks at 8 s |
| Paced accepts left only abandoned connections in the kernel's queue; one punctual tick erased the lag | Pacing in the handler; decaying lag; memory touched before the run | 20,000 nodes at 4 s stable for 50 blocks, p99 1.94 s. 50,000 at 10 s still degrade |

Pacing in the handler, with a 503 after 3 s, measured worse on separate machines and was reverted (`multi-machine.md`). With paced
accepts, commit 4b3c292 ran the same 20,000 nodes for 50 blocks with a p99 of 2.27 s, and 3.89 s on the first block.

## Wrong guesses

- I expected public-key work to dominate. Wake-ups, system calls, cache misses and page faults cost as much.
- I expected a longer interval to make 50,000 nodes stable. It does not: one block's work takes over 4 s of the whole machine, which
  exceeds the failover timeouts whatever the interval is, and after 5.5 s without a block audits switch to costly signed beacons.
- An LRU of three restored squares thrashed as soon as four heights were requested.

## Left

The timeouts cannot simply grow, because P3 needs a hidden fraud proof found within 10 s. Cheaper circuits would shrink both the steady
cost and every storm. Untried: moving circuits to a new entry without new onions, and batched key agreement in vector lanes.
