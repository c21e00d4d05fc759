# Figures as published at 22014cf

The reference load is an 8 MiB block every 4 s, with 200 storage nodes, 64 relays and 50,000 light nodes. One 32-core machine carries all of it
through a burst, a stall and a crash without missing a block, but has little [spare CPU time](#overload), and misses most latency targets.

Latency runs from a block's scheduled submission to a light node's "available", and a missing verdict counts as infinite. Unless stated
otherwise, a figure is the worst block's p99 in one run. Commands are arguments of `dasnet devnet`. All machines are virtual, with AMD EPYC processors.

`SHARED` stands for `--share-signature-checks`: the light nodes of one process verify each signature once, and each still verifies its
own samples. Without it, 11,000 light nodes saturate 8 cores.

## One machine

`SHARED --scenario scenarios/benchmarks/NAME.toml` runs the reference load on 32 vCPUs with 128 GiB, whose memory was written once beforehand.
The commits alternate, three times each. "Now" is d924688 for `crashes`, and d21b1ca for the others. In the runs marked \*, the vCPUs waited over 20 s in all for their host.

| `NAME` | Phase | Target | Now | Commit af5d448 |
|---|---|---|---|---|
| `crashes` | No fault: the first block | 1.2 s | 2.1, 2.1, 2.2 s | 1.9, 2.0, 2.1 s |
| | No fault: later blocks | 1.2 s | 1.6, 1.6, 1.6 s | 1.8, 1.8, 1.9 s |
| | A third of the relays killed | 4 s | 4.0, 4.8, 5.4 s | 7.1, 8.3, 8.5 s |
| | The fourth block after that | 2 s | 1.3, 1.4, 1.4 s | 1.6, 1.7, 1.8 s |
| | Then a third of the storage nodes killed | 2 s | 1.5, 1.5, 1.8 s | 1.9, 2.0, 2.5 s |
| `backlogs` | Five blocks at once | 8 s | 10.4, 10.9, 11.7 s | 19.6, 49.5 s; not drained\* |
| | Last verdict after all relays resume from a pause of 12 s | 8 s | 3.8, 5.2, 5.3 s | 10.7, 28.5 s; not drained\* |
| `partitions` | A tenth of the relays behind 300 ms and 50 Mbit/s, measured without the file's CPU throttle | 6 s | 6.3, 6.6, 6.8\* s | 17.7\*, 18.3, 19.8\* s |
| | The fourth block after that | 2 s | 1.5, 1.5, 1.7\* s | 3.7, 3.8\*, 6.1\* s |
| | A third of all servers partitioned | 6 s | 8.8, 10.7, **19.2**\* s | 8.3, 11.3\*, 11.3\* s |
| | The fourth block after that | 2 s | 1.2, 1.3, 3.2\* s | 1.5, 1.7\*, 1.7\* s |
| `headroom` | Last rejection of a bad encoding | 3 s | 1.6, 1.7, 2.7 s | 1.3, 1.3, 1.6\* s |
| | Then a block every 2 s | 2 s | 7.3, 7.7, 7.8 s | 5.0, 7.8 s; not drained\* |
| | The fifteenth of those blocks | 2 s | 1.8, 1.9, 4.2 s | 2.0, 2.9 s; not drained\* |

No block was missed in the runs of "Now". Series of malicious blocks [overload this machine](../docs/fault-model.md).

## Small networks

These ran on 8 vCPUs with AVX-512, at commit d21b1ca, and missed no block. `WIDE` stands for `SHARED --storage 6 --relays 64 --light 8000 --block-size 1MiB`.
`SMALL` stands for `SHARED --storage 12 --relays 21 --light 11000`, whose fault-free p99 is 1.3 s on the first block, and then 0.8 s.

| Command | Target | Measured |
|---|---|---|
| `WIDE --scenario relay-third-killed` | 2.5 s | 1.3 s, on the first block; 0.9 s after the crash |
| `SMALL --scenario burst` | 5 s | 4.9 s |
| `SMALL --scenario relays-stalled`, including the 12 s | 17 s | 14.3 s |

`suite --skip soak` runs the scenarios at their own sizes. On virtual machines with slow page faults, `light-mass-arrival` (0.5 to 2.3 s against 2 s) fails in some runs.

`relays-drop-samples` takes 11.0 s and `relays-drop-some-samples` 1.1 s. Relays that are slow, have little bandwidth, stall repeatedly or can only receive cost 2.1 to 5.2 s.

## Separate machines

These figures are from development commits between 333dd67 and 9fad88a, shortly before af5d448. They have not been repeated since relays exchange frames in rounds.
The 64 relays have a machine each, 18 machines with 8 cores hold the 50,000 light nodes, and there are 18 one-core storage nodes instead of 200.
Light nodes share no checks. Traffic crosses a user-space tunnel on the same cores, and processor speeds differ by up to a factor of 2.
The first rows are consecutive phases of `scenarios/multi-machine/overload.toml` ([method](../docs/devnet.md)).

| Phase | Target | Four-core relays, two runs | Target | One-core relays |
|---|---|---|---|---|
| No fault | 1 s | 1.9, 2.2 s | 1.6 s | 2.6 s |
| The first block | 2 s | 2.1, 2.3 s | 3.2 s | 3.4 s |
| Five blocks at once | 4 s | 6.6, 7.6 s | 10 s | **Overloaded**: medians of 6 to 36 s, and missed verdicts |
| Last verdict after all relays resume from a pause of 12 s | 5 s | 4.2, 4.8 s at most | 12 s | Still overloaded |
| A third of all servers partitioned, 8 s later | 5 s | 18.6, 16.2 s | 10 s | Still overloaded |
| A third of the relays killed | 2.5 s | 2.9, 3.1 s; the next block 1.9, 2.1 s | 8 s | Still overloaded |
| `light-recovery`: rebuild with 30% churn | 10 s | 10.1 s; the next block 2.4 s | | |
| `bad-encoding`: the honest block in its burst | 4 s | 11.3, 9.9 s ([rejections](../docs/fault-model.md)) | | |

The partition's figures precede a fix of its cause, which lowered them from 12.6 to 4.3 s with 36 relays, 4,000 light nodes and 1 MiB blocks on one machine.
Dispersal takes about 1 s of every figure, probably because each of the few storage nodes forwards more rows.

## Costs

| Cost | Target | Measured | Command |
|---|---|---|---|
| Core-seconds per block: relays, light nodes | 4.5, 2 | 4.9, 3.5 | `SMALL --scenario burst` |
| Light node per block: held, down, up | 4, 20, 1 KiB | 4,063, 19,450, 105 B | the same |
| A relay's writes per block, through a failover | 450 | 528 | `WIDE --scenario relay-third-killed` |
| Its writes per peer relay and 4 s: mean, worst 4 s | 5, 16 | 4.0, 9.7 | the same |
| The same at the reference load | 5, 16 | 8.1, 23 | `crashes` |
| Core-seconds per block, through both crashes: relays, light nodes, storage | 18, 12, 18 | 27, 25, 20; at af5d448 36, 31, 23 | `crashes` |
| Relay's peak memory | 512 MiB | 476 MiB; 744 MiB in a partition | `crashes`; `partitions` |
| Storage node's peak memory | 300 MiB | 171 MiB; 241 MiB in a backlog | `crashes`; `backlogs` |
| Slowest rebuild, with a third of the storage nodes killed for the last blocks | 0.3 s | 0.31 s | `crashes` |
| Light node's CPU time per block | 1.5 ms | 1.8 ms, on a busy machine | `--storage 6 --relays 21 --light 500 --block-size 1MiB --interval 2s --blocks 20` |
| Its radio wake-ups per minute: with blocks, idle | 16, 2 | Met, in simulated time | `go test ./... -run RadioWakeUps` |
| Extend, commit and prove, against Celestia's construction | 0.2 x | 43–46 against 169–172 ms on one core, at commit 7199f79 | `go test -C experiments ./celestia -bench . -cpu 1,32 -count 3` |

The rows of the reference load give the worst of three runs. The journal gives the
[distance to the floor](rounds.md), and compares a [relay](relay-roofline.md) and a [storage node](storage-roofline.md) with the hardware's limits.
It also keeps the figures of [680bb75](figures-at-680bb75.md) and [af5d448](figures-at-af5d448.md) that were not repeated.

## Overload

`SHARED --storage 6 --relays 6 --blocks 6 --light N` on 8 vCPUs, with N from 3,000 to 24,000, at commit af5d448:

![Throughput and p99 against the number of light nodes](capacity-at-af5d448.svg)

Latency grows in proportion to the load up to 18,000 nodes, where the machine is half busy. At 24,000 it is saturated, and verdicts are late but none is missed.

When a third of the relays fail, the others carry 1.5 times the load, and a backlog drains only with spare CPU time. Without it blocks stay
"unknown", fraud proofs arrive late, and the overload can outlast its cause. No verdict was wrong in any such run.
Keep a relay's machine at most a quarter busy: **four cores and 2 GiB** for the 780 light nodes per relay of the reference load.

## Capacity

`SHARED --env relay:GOMAXPROCS=1 --scenario scenarios/benchmarks/capacity-failover.toml`, on 8 vCPUs, kills 2 of 6 one-core relays while 8 MiB arrive every 2 s.
That fills the others to the default [`--max-clients`](../docs/deployment.md). For the second column, a `throttle` event halves every relay's CPU time.

| | Full speed | Half speed |
|---|---|---|
| p99 with 1,333 subscribers per relay, from the third block on | 0.8 s | 1.3 s |
| p99 in the failover | 3.7 s | 8.8 s |
| Blocks with a p99 above 2 s; missed blocks | 1; 0 | 11; 0 |
| p99 with 2,000 subscribers per relay | 1.0 s | 2.0 s on the last block, and falling |
| A relay's peak memory | 811 MiB | 897 MiB |

A relay needs 0.1 s of CPU time per block, 0.3 ms per subscriber and block, and 0.85 ms per subscriber for a failover. A refused node costs it 0.5 ms per 20 s.
`relays-full` and `scenarios/benchmarks/capacity.toml` offer twice the nodes that the relays admit. In the second, on 32 vCPUs, 12,000 admitted nodes
kept a p99 of 0.8 to 1.9 s while as many were refused. Its first block took 2.07 s, against a limit of 2 s. The refused nodes saturate 8 vCPUs, where the p99 reached 8.5 s.
On another 32-core machine, which missed the limit even before they arrived, single runs had a p99 during the arrival of 9.0 s at commit ae93e62 and 12.6 s at 93446a2, where refused nodes stay connected.
Relays reached 1.1 and 1.2 GiB there, against a limit of 1 GiB.

## With 50,000 light nodes

These runs have 64 relays and an 8 MiB block every 4 s. [Performance](../docs/performance.md) describes the machines.
No light node accepted a withheld or mis-encoded block. **P3's deadline does not hold in every set-up.**

These are three runs of each commit, with the whole network and 200 storage nodes on 32 cores and 128 GiB
(`dasnet devnet --share-signature-checks --storage 200 --relays 64 --light 50000 --block-size 8MiB --interval 4s --scenario bad-encoding`, all 20 blocks):

| Commit | Slowest rejection | The ten blocks that silent entries do not hide in a burst | Worst p99 of honest blocks |
|---|---|---|---|
| a866c74 with 446a038 | 8.4 s, 8.9 s, and **12.2 s** with 1,673 late nodes | Within 10 s | 28 to 48 s. One run **missed** 3 verdicts |
| a866c74, whose colluders have at most 8 writers | 8.5 s, **12.9 s** with 389 late nodes, and **33 s** on a contended host | **Late** on that host | 27 and 31 s. That host **missed** 18% of all verdicts |
| ae93e62 | **14.4 and 27.3 s**. The third run ran out of memory on a contended host | **15.4 s** | 32 and 65 s |

These are single runs on such a machine, at commit fe60b91:

| Scenario | Result |
|---|---|
| `bad-encoding-at-rate-limit` | P3 was **violated** on every block, at 24 to 54 s |
| `large-fraud-proofs-at-rate-limit` | P3 was **violated**: the machine stayed overloaded until the run was stopped |
| `light-recovery-server-churn` | P1 held, at 26 s. Nodes **missed** the next block |
| `churn` | No block was missed, but the p99 exceeded 10 s from the third block on |

These are single runs at the default rate limits, with half of that network on 16 cores and 62 GiB:

| Scenario | Result |
|---|---|
| `bad-encoding-at-rate-limit` | Every node rejected every block, but the machine saturated and P3 was **violated**: 18.7 and 24.1 s in the burst, in two runs. With 32 cores P3 held: 5.1 s, falling to 1.3 s |
| `large-fraud-proofs-at-rate-limit` | P3 was **violated**: up to 40 s, in a run that is not valid because one attack timed out. With 32 cores it was **violated** on one block, at 11.1 s, falling to 4 s, and no block was missed |
| `withhold` | P2 held: none of 97,975 verdicts on withheld blocks was "available". No block was missed, but an honest one took 20 s |
| `selective-disclosure` | No node reported a withheld block available, but the run is not valid: the machine saturated, attacks timed out and honest blocks were **missed** |
| `churn` | No block was missed in two runs, but the machine saturated and the p99 exceeded its limit |

These are single runs at commit 2bffd5b on 32 cores and 62 GiB, with 48 relays and 50 storage nodes to save memory
(`dasnet devnet --share-signature-checks --storage 50 --relays 48 --light 50000 --block-size 8MiB --scenario NAME`):

| Scenario | Result |
|---|---|
| `withhold --interval 4s` | None of 216,272 verdicts on withheld blocks was "available", but the run is not valid: relays reached 834 MiB, the machine **ran out of memory**, and honest blocks were missed |
| `withhold --interval 12s` | P2 held: none of 216,603 verdicts was "available". No block was missed, and the worst p99 was 2.4 s |
| `light-recovery`, `light-recovery-server-churn` | P1 held, at 15.6 and 21.3 s. Nodes **missed** the next block |

These are single runs on that machine, at commit 91f097f unless stated, with 48 relays and `--env swarm:GOGC=120`:

| Scenario | Result |
|---|---|
| `linkability-steady --storage 6 --interval 4s --blocks 20`, 64 KiB blocks | P5 held against one relay: it named 0.00212% of 32 million askers (chance 0.00206%), and scored 50.2% on pairs. 5 and 16 relays named 0.21% and 3.6% |
| `linkability --storage 6 --interval 6s --blocks 24`, 256 KiB blocks, at a866c74 with 446a038 | P5 held against one relay, through a recovery, churn and a crash: it named 0.00169% of 47 million askers (chance 0.00171%), and scored 50.5% on pairs. 5 and 16 relays named 0.42% and 7.1%. The p99 of verdicts was 21 s, and over 1% of the nodes **missed** the block after the recovery. With all 61 blocks, the guesser runs out of memory |
| `churn --storage 24 --interval 12s` | No block was missed, but the p99 of four blocks exceeded its limit |
| `selective-disclosure --storage 24 --interval 12s`, with GOGC 50 for swarms and 25 for relays | No node reported a selectively disclosed block available. From the first steering attack on the machine was saturated, and most nodes **missed** the four honest blocks that followed. With the default GOGC it ran out of memory |
| The same with `--interval 30s`, at a866c74 with 446a038 | Every attack ran, P1 held, and no verdict was wrong. The machine was still saturated, and up to 39% of the nodes **missed** each of the last four honest blocks |

These results are from commit af5d448, which had no rejection certificate:

| Scenario | Four-core relays | The whole network on one 32-core machine |
|---|---|---|
| `light-recovery` | P1 held | P1 held. On a contended host it was **violated**, at 56 s |
| `bad-encoding` | P3 held in one of two runs: 2.7 s, and 6.6 s with 21 silent entries in a burst. In the other, those took 8.3 s, but it was **violated** on three later blocks by up to 820 nodes, at 16 s, probably on one starved machine | **Violated** on every block |
| `bad-encoding-at-rate-limit`, `large-fraud-proof` | Not run | **Violated** on every block |

One-core relays are overloaded by a burst, so do not rely on them for P3.
