# Why `light-recovery-many` missed P1 on 8 cores

## Problem

The scenario rebuilds 70 blocks of 256 KiB from 2,000 wallets. It missed the 30 s on 7 of 10 virtual machines with 8 cores.
In the four failures that read every block, the first 64 arrived from 17 to 22 s on, and the last after 35 or 40 s.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| A wave held 64 blocks. The other six repeated the checks, the call, 14,000 onions and the exits' hold | They arrived 5 to 7 s after the others on fast cores | A wave may have 80 slots if it leaves no job waiting and its blocks total at most 32 MiB. Relays already held 80 calls |
| The swarm [postponed its garbage collection](mass-arrival.md) while the uploads allocated 7 GB | It had 6 to 11 GiB resident, and a binary without the postponement at most 4 | Once the heap exceeds the reserve, the runtime's own schedule applies until the burst ends |

The second change is to the simulation. Collections still count as the swarm's CPU time.

The steps at 35 and 40 s were a wrong lead: after a first failure, the devnet retries a read every 5 s.

## Result

Single runs on 8 cores of a shared machine, whose speed varied about threefold. Times run from the servers' restart to the last read.

| | Fast cores | Busy machine | Swarm's peak |
|---|---|---|---|
| Commit 22014cf | 20.4 s | Three runs missed P1 | 1.8 to 7.3 GiB |
| Before | 19.0, 19.6, 20.5 s | Three runs missed P1 | 4.3 to 11.9 GiB |
| Both changes, with the second limiter below | 12.7 s | 20.3, 20.6, 26.1 s | 2.8 to 4.0 GiB |
| Both changes | 15.3, 15.6 s | | 2.3, 3.2 GiB |

The runs with `--share-signature-checks` separate the changes, because every wallet then holds every block:

| | Fast cores | Busy machine | Swarm's peak |
|---|---|---|---|
| Before | 18.3 s | Missed P1: 64 blocks after 27.7 s | 7.7, 8.6 GiB |
| One wave alone | 15.1 s | | 7.8 GiB |
| And the second limiter | 15.3 s | Missed P1: 45 blocks within 30 s | 6.4 GiB on the busy machine |

The wave gains 3 to 5 s, although it ends 2 s after the former first one. The limiter gains memory, and no time where page faults are cheap.
`light-mass-arrival` stays within its reserve, and its worst block had a p99 of 0.6 and 0.8 s.

## What failed

- The first limiter allowed the heap its goal plus the reserve. A forced collection below that has no assists, so it counted 1.1 GB of new garbage as live and tripled the next goal.
  Two runs on a busy machine reached 6.2 and 7.7 GiB, and missed P1.
- The second limiter postponed again as soon as the heap fitted the reserve, which had the same effect in the middle of a burst.

## What remains

- The wallets verify 4,000 certificates a second before the loss, which is over half of their CPU time. On slower cores they fall behind, and the newest blocks have too few holders: 190 of 2,000 in one run.
  Those blocks cannot be rebuilt in any time. Such runs also reach the limit of the exits' hold, so their first block takes 25 s.
- The scenario now needs one wave. `TestMoreLostBlocksThanAnyLimitAdmitsAreRecovered` covers several, and the 81st block can still miss P1.
- HMAC states, mostly of HPKE, are a fifth of the wallets' allocations in a recovery. Sealing an upload in place would save 6%, and was not built.
