# Why `light-mass-arrival` failed on 8 cores

## Problem

500 wallets wake to a backlog of 9 blocks, and the 500 others must get the live block within 2 s. On 8 cores its p99 was 1.6 to 2.7 s, with a median of 0.7 s.
Commit 22014cf took 1.8 s beside a run of 1.6 s, so it was marginal too. The wake costs 19 core-seconds, half of them in the swarm.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Over GF(2^8) each codec of the erasure library allocates 8 MiB of work buffers, again after every garbage collection, and uses 32 KiB of them for a row | `perf`: page faults were 26% of the relays' time in the wake | The buffers overlap beyond the bytes that the library accesses |
| A garbage collection of the swarm ended while hundreds of nodes were runnable | The entries wrote all 500 bundles within 0.1 s, and the swarm read them within 1.1 s, but single steps then took up to 3 s. An execution trace showed 460 goroutine-seconds blocked in `runtime.gcMarkDone`, whose semaphore resumes its waiters in series | The swarm starts a due collection when it is idle, or after 4 s |
| A certificate's check allocated 40 KB for precomputed Miller lines | Heap profile | `PairingCheck` allocates 5 KB. It takes 781 µs instead of 760 at best, and 1,217 instead of 1,198 on average |

The second change is to the simulation, not to the product: wallets in separate processes cannot block each other. Collections still follow `GOGC`, and still count as the swarm's CPU time.

**The first version moved a cost instead.** The postponed garbage grew the heap into new pages, and in a failover on separate machines their first writes stalled one swarm for 8 s.
A swarm now writes 448 KiB of heap per node at its start, and keeps it with `MADV_FREE`. The wake then causes about 1,000 page faults. That reserve would hide a leak,
so a scenario that requires `flat-resources` has none, and keeps the runtime's schedule.

## Result

The block's p99 on 8 cores of a shared machine. The relays' CPU time per block shows how fast the machine was: about 1.5 s unless its host withheld time.

| Relays' CPU time per block | Before | With the three changes |
|---|---|---|
| 1.4 to 1.9 s | 2.3, 1.6, 1.7, 1.6 s | 0.8 s beside the last of those, and 1.3 s |
| 2.5 to 4.5 s | 4.0 s | 1.8 to 3.9 s in eleven runs |

The first change alone took the relays' CPU time in the wake from 10.3 to 9.0 s, and left a tail: p99s of 0.9, 1.2 and 4.2 s. The scenario still fails on a machine that is half as fast.
