# Late recovery uploads

## Problem

On slow machines, `linkability` exceeded its bound of 1.25 x chance on uploaded cells in 3 of 7 runs. The advantage is the inverse of the share of
the holders whose cells are in the first release. The first guess was that uploads took longer than the exits' hold of 10 s.

A histogram of the recorded subscriptions, answers, arrivals and releases showed two causes, and the guess was the smaller one.

1. **Refused nodes overslept.** In a failing run, 862 of 1,900 holders answered, and exits released after 3 to 5 s because arrivals had ended.
   The others had reached their relay before it was ready, and were told to ask again in 1 s. That time was not among the sampler's deadlines, and a node that
   yields to a recovery has no other, so it slept for the idle period of 10 s. A slow machine only lengthens the time for which relays are not ready.
2. **The hold ended while uploads still arrived.** In `linkability-recovery` on 4 busy cores, holders returned over 16 s, and a tenth answered after the release.

## Changes

Single runs beside other jobs, at load averages of 20 to 57. The first two workloads were cut to two blocks.

| Workload | Code | Uploader, x chance | Rebuild |
|---|---|---|---|
| `linkability` | Before | 1.95 | 8.0 s |
| `linkability-recovery`, 4 cores | A refusal's end is a deadline | 1.27 | 15.5 s |
| `linkability-recovery-many`, 4 cores | Also the rules below, with a limit of 18 s | 1.06 | 26.0 s |

The last run used the whole limit, which left 4 s of P1's 30 s, so the limit became 16 s. With it, on 8 shared cores,
`linkability` scored 0.99 x chance, `linkability-colluding-storage` 1.02, `linkability-recovery` 1.00 and `linkability-recovery-many` 1.14.
The other three rules come from reading the code, and have tests but no separate measurement.

- The quiet period grows to a quarter of the hold so far, because slow arrivals have longer gaps.
- The batch that a relay is decrypting counts as arrivals. One goroutine works as the middle and then as the exit, so a long batch looked like silence.
- Exits no longer end at one common limit, so one that has received scattered cells from over half of the relays follows them. A mixer's timeout
  starts after its relay's own hold. Otherwise the time of a release would link the cells of one upload across blocks.

| Not built | Reason |
|---|---|
| No limit on the hold | The producer knows every cell, and a few uploads per second would keep exits waiting for minutes, which breaks P1 |
| Entries wait for an answer from every called node, and pass an end marker through the middles | Nodes that vanish silently never answer, so under churn every recovery would take the limit. Nodes that have not reconnected are unknown anyway |

P5 on uploads therefore still needs four fifths of the holders to answer within 16 s.

## Where a recovery's time goes

`light-recovery --share-signature-checks --storage 50 --relays 16 --light 12500 --block-size 2MiB` is a quarter of the reference load on 8 idle cores.
One run took 15.4 s, and the next block had a p99 of 10.8 s. That is no better than the 13.7 and 8.2 s of [batched-uploads.md](batched-uploads.md), which predate rounds.
Over 7 cores are busy throughout, so no wait is left to remove. Core-seconds, from each process's CPU time once per second:

| Seconds after the restart | Work | Storage | Relays | Light nodes | Times four |
|---|---|---|---|---|---|
| 0 to 2 | Servers start and connect; light nodes dial | 9 | 3 | 3 | 60 |
| 2 to 5 | Light nodes reconnect and offer headers; the first call | 2 | 10 | 10 | 90 |
| 5 to 12 | Uploads, and the joins of the replaced nodes | 3 | 24 | 26 | 210 |
| 12 to 15 | The end of the hold, decoding and dispersal; circuits start to reopen | 4 | 9 | 9 | 90 |
| 15 to 27 | Circuits, the next block and the first standbys | 4 | 37 | 42 | 330 |

| Step, calculated from unit costs | Count | Core-seconds | At the reference load |
|---|---|---|---|
| One dial per node; its standbys wait for 20 to 60 s | 12,500 x 0.7 ms | 9 | 35 |
| Sealing uploads, with those of the attackers | 84,000 x 0.19 ms | 16 | 64 |
| Opening them twice | 84,000 x 0.094 ms | 8 | 32 |
| Standbys and circuits of the replaced nodes | 1,875 to 3,750 x 12 ms | 22 to 45 | 90 to 180 |
| Their spare keys, which a call now postpones | 1,875 x 16 x 0.28 ms | 9, removed | 34, removed |
| Verifying and decoding at a collector | | 0.1 | 0.3 |
| Eight circuits per node for the next block | 100,000 x 0.64 ms | 64 | 256 |

Postponing spare keys by itself lowered relays' and light nodes' time from 26.7 to 24.4 core-seconds per block, with 12 storage nodes, 3,130 light nodes
and 1 MiB. That is one pair of runs, and the machine was busier in the first.

In a profile with 4,000 nodes, key agreement took 48% of the light nodes' time and 35% of the relays', and dials 16% and 13%. Pools were below 3%.
The 10 s target allows 320 core-seconds on 32 cores, and the extrapolation needs 450, before the cost of four times as many links per server.
Meeting it needs fewer key agreements: fewer than 7 onions per node, or circuits that survive a restart of their relays.
