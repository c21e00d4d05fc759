# Limits for the overload benchmarks

## Problem

Ten scenarios reproduced the hard cases of commit 22014cf, but had no limits, needed flags, and two of them throttled relays to shares that suited one machine.

## Throttles on other machines

`scarce-relays` gives relays 3%, 4% and 6% of a core, on a machine where a relay of 22014cf needs 4.1%.

| Option | Verdict |
|---|---|
| Keep the shares | On the development machine that relay needs 3.0% (3.86 core-seconds per block for 32 relays), so the mean share of 4.6% is 1.5 times the need instead of 1.1 times: the other benchmark's case |
| A multiple of each relay's own use before the throttle | Needs no calibration, but a cheaper relay would get a smaller share, so the benchmark could not show a gain in efficiency, and the workload would change with every commit |
| Multiply by the machine's speed | **Chosen.** The workload stays the same in units of work |

The speed is the median time of a 4 KiB write and read on loopback, because a relay spends most of its time there. It was 9.07 µs beside the 3.0%, so the reference is
9.07 x 4.1 / 3.0 = 12 µs. That is one measurement on a machine that others kept 90% busy. The runner measures once, before it starts the nodes, so a machine whose load changes later is throttled wrongly.

## Limits

| Benchmark | Limit | From |
|---|---|---|
| `regular-blocks`, `irregular-blocks` | 1.25 writes | The target of 1.2, to one decimal |
| `scarce-relays`, `scarce-relays-burst` | 15 s in the overload, and 3 s from 30 s after it; CPU time per block at most that before the throttle | The targets for 64 relays |
| `join-rush` | 30 s for the blocks of the 30 s after the rush, then 3 s. None during it, when a phone stays 6 s | The same |
| `short-sessions` | 2.5 s, and 1.5 times the relays' CPU time | The targets for replaced wallets |
| `round-trips` | 3 round trips for a receipt and 3.25 for a verdict, plus 0.2, 0.7 or 2 s by size | The quarter is the light node's link |
| `wide-area-rate`, `large-burst`, `padding` | 3.5 s, plus a burst's size at 32 MiB/s | The large load |
| `padding` | A storage node receives at most 1.35 times the submitted bytes | 22014cf received 1.55 times. The first limit, 1.1, ignored that blocks without padding already cost 1.2 to 1.3 |

Two workloads differ from the originals. The throttles of `scarce-relays` never ended, so nothing could be normal afterwards: they now end after the original 23 blocks, and nine more follow.
`short-sessions` shares signature checks among its 14,500 light nodes, which relays cannot notice.

## First results with the new protocols

Single runs at commit 9ad156d, on 32 cores that other work kept at a load average of 50 to 260.

| Benchmark | Result |
|---|---|
| `irregular-blocks`, `join-rush`, `round-trips`, `wide-area-rate`, `large-burst` | Passed. A light node wrote 0.95 times per block |
| `scarce-relays` | No block missed, 0.87 times the CPU time, and normal afterwards, but a p99 of 54 s while throttled |
| `scarce-relays-burst` | No block missed, but a p99 of 42 s, and still 17 s long after the burst |
| `padding` | Its first block took 4.9 s. It also showed a mistake in the report, which extrapolated traffic beyond the last sample: 1.44 times the bytes, where the tables add up to 1.30. The 1.55 above was 1.51. A second run, with that corrected and a load average of 54, passed with 1.25 and 1.6 s |

The throttled runs say little. A throttle grants wall-clock time, and on a busy machine a relay waits for a core during its 2 or 3 ms. The measured speed also varied between
0.61 and 0.75, while the relays' CPU time moved the other way. Run both on an idle machine, and check the reference of 12 µs there.
