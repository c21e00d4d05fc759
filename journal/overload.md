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

## Left after the first round

The timeouts cannot simply grow, because P3 needs a hidden fraud proof found within 10 s. Cheaper circuits would shrink both the steady
cost and every storm. Untried: moving circuits to a new entry without new onions, and batched key agreement in vector lanes.

## Second round

The 1,000-machine run showed that the storms were not an artefact of one machine. Cheaper circuits (`key-agreement.md`), certificates
(`light-node-cpu.md`) and servers (`server-memory.md`, `unobtainable-blocks.md`) went in together with the changes below, so a row isolates
a change only where it says so. Runs have 50,000 nodes, on the 32 vCPUs without AVX-512 or on one-core relays.

| Finding | Change | Result |
|---|---|---|
| A join cost 105 packets each way, dials doubled each second, paced accepts locked nodes out, and each late sample extended a row | Batches that grow with load, frames deferred to the next beacon, aligned beacons, one dial at a time with backoff, no pacing of accepts, samples sorted by row, hints for unverified heights | 35,000 nodes at 4 s and 50,000 at 6 s stable. A simultaneous start settles in 6 to 10 s with 1.2 dials per node, where 7 M dials had given no verdict |
| Servers with two threads spin, and take CPU time from swarms | `GOMAXPROCS` 1 for crowded servers | Ten blocks at 4 s with a p99 of 3.29 s, once |
| With 21 relays down, two late beacons made "more than a third silent", and every hint vanished | Keep the longest silent third | `relay-crash` at 8 s still never recovered |
| Late audits caused 30,000 needless changes of entry; rows were hashed again for each batch (7.7% of the machine); signed audits took 5.9% | Another entry's audit stands in; squares restored on demand; half the signed audits | `relay-crash` recovers with no block missed: worst p99 44 s, and 23 s after the later rows |
| After a total loss, 1.6 M circuits competed with the uploads | Circuits wait 8 to 12 s | Recovery in 18.6 s instead of 35.6 s (with the row above) |
| Every greeting and query repeated 181 KB proofs | Multiproofs, claims in the greeting, a spread broadcast, batch verification of beacons | Last rejection on one-core relays 5.9 to 7.0 s instead of 10 to 11.5 s, and no storm |
| Dials continued in deep overload | A congested state after 12 slow greetings, which lasts while blocks are incomplete | One wave of dials instead of one per 40 s, but the relays stayed saturated |

Dials no longer double, as the design proposed. Twelve dials at 200 ms reach as many relays by the deadline of P3, and a healthy network
needs one or two of them.

### Wrong guesses

- I planned to move circuits to a new entry without new onions. When a third of the relays fail, 55% of the circuits lose their middle or
  exit anyway, so that would have saved a fifth. It was not built.
- One good run of ten blocks at 4 s made me expect 50 to hold. Four runs then collapsed. The 19% of idle time was less headroom than it
  seemed, presumably because vCPUs share cores, and in overload the servers' cost per block nearly doubled.
- Each rule that spares the relays is also a way for an entry to hide a fraud proof. An independent review found six such gaps
  (`promise-check.md`).
- Limiting a backlog's retry to one height slowed the catch-up after an outage from 23 s to over 48 s in the simulation, and was dropped.

## Third round

`moves-and-audits.md`, `schnorr-certificate.md`, `fraud-proof-cost.md` and `data-path.md` took a block from 117 to 70 core-s, so the
4 s interval holds without AVX-512. Exits restore four squares: with two, rows were extended and hashed again for 9% of the machine in
`relay-crash`.

### Left

- Losing a third of the relays needs about 250 core-s by arithmetic and used about 750, with 58 to spare per block. Nodes that fall more
  than two blocks behind need new circuits for old heights, and expired beacons add dials.
- Recovery from light nodes takes 15.5 s. Every node reconnects first, with 390,000 dials in all, and exits pool uploads until arrivals subside.
- In one `relay-crash` run of the second round, 1 of 50,000 nodes had no verdict on seven blocks. The cause is unknown.
