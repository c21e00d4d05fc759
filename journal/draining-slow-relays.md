# Draining the few slow relays

## Problem

A verdict needs all of a light node's 17 relays, so one relay of 192 is on the paths of 9% of the nodes. Half its weight changes nothing at the p99.

- At the reference load on 444 machines, about 12 relays pushed 150 to 300 ms after the median in most blocks, and six of those stalled for 1 to 2.7 s now and then. In the burst the same ones were 2 to 5 s late.
  The worst block took 2.4 s without a fault and 7.5 s in the burst. Peers excluded four relays one by one, 671 times in all.
- At the large load one relay fell behind by 0.6 s per block, and the p99 reached 6.9 s.

[Draining existed](slow-and-silent-relays.md), and [was deleted](relays-at-the-large-load.md#draining-is-deleted) because it began at a lag of 25 ms and moved a fifth of all circuits. What remained was too slow, or requested pending blocks again.

## Design

[The tuning page](../docs/tuning.md) has the values.

- **Each entry sets the weights, from its own and its peers' reports.** A relay that announces its own lateness does so through the queues that make it late, and a malicious one never does.
  Reports ride on the middles' replies, so the hints leave with the bundles of the same block.
- **A weight falls to 0 at once,** and light nodes move from the next height on. No block is requested twice, so a wrong decision costs writes and no latency.
- **The relay's own word counts too.** If its load is high and the others' is not, one late push suffices.
- **Circuits move without slack too,** within the share bound, because they repeat no block. Subscribers move only into slack.
- **Deleted:** the exclusion for trailing, the timers per push, the weight in the heartbeat, and partial dismissals.

An entry learns from a drained circuit that its exit is among the relays without a weight. A hint that relays are down already tells it the same about a larger set, and both cost it the same health, so the guesser has no new signal.
`linkability` passed with 51.0% on pairs for one relay. No scenario forges the weight 0: the steering attack forges down relays and the weight 1.

## Choosing the rule

I replayed the times of every push in two runs on separate machines. In the first the same relays were late throughout. In the second, which already drained after one late push, most were late once.

| Rule | First run, 192 relays: drained; the remaining relays' worst lag in blocks 4 to 16 | Second run, 96 relays |
|---|---|---|
| None | 0; 1,691 ms | |
| Two consecutive pushes 300 ms late | 6; 1,385 ms | |
| One push 400 ms late | 8; 1,045 ms | 9; 662 ms |
| One push 280 ms late | 17; 388 ms | 17; 529 ms |
| **Two within 8 blocks, or the first block** | 10; 388 ms | 6; 662 ms |

The rule with one push ran at half size. It drained 33,000 of 200,000 circuits in ten blocks, and a light node wrote 1.24 times per block, against a target of 1.2. The p99 was 1.0 to 1.3 s with one block at 1.8, and 4.3 s in the burst.
Its kill of a third took 9.2 s, but all 611 nodes beyond 6 s were on one host, which lost 72% of its time to the hypervisor while its heap first grew.

## Results in the model

The p99 in seconds, one run each unless there is a range.

| | Before | After |
|---|---|---|
| 192 relays with outliers, the rule with one push: no fault; burst; kill | 1.4; 5.9; 2.75 | 0.9 to 1.1 from the second block; 3.5; 2.3 |
| 64 relays: no fault; burst; kill | 1.9; 10.2; 11.5 | 1.9; 10.9; 9.5 |
| 32 relays at 0.85 times the cost, the slowest saturated: burst | 30 | 24 |
| Large load, 48 relays, `-model.straggler 3`: p90; p99 | 5.2; 6.2 | 2.4 to 2.6; 4.3 to 5.8 |

The last p99 is the straggler's own subscribers, who are 2% of that model and 0.8% of the large load. In two runs in which they were served until its backlog ended, it was 2.9 and 3.7 s.

`scarce-relays-burst` still misses its 15 s on a host that other work keeps busy: 25.5 and 34.7 s, against 42.0 s for the old rule in a run that partly overlapped the second, and 79 s in an earlier one. The runs of 34.7 and 42.0 s were checked, and missed no block.
Those runs and the model's precede the rule that subscribers move only into slack.

## What failed

- **No agreement.** A busy relay reads its links unevenly, so each entry drained other relays: half of all circuits in one burst.
- **Draining in a backlog.** Every relay below the median speed trails there: 78 of 192 in the replayed burst. It made the model's burst with 64 relays 10 to 35% slower. Hence the limit of a sixth and the 12 s.
- **The load alone as the signal.** No gain in the model, and it reads 100 for every relay under a CPU quota.
- **Dismissing half of the subscribers per tick.** `relays-cpu-throttled` had a third slow block.
- **Drawing by weight alone.** With 21 relays the only exit that a node did not yet use was often the slow one, so the p99 stayed at 1 s.

## What stands in the way

- **The first stall of any relay** still sets that block's p99, and the first block has no history.
- **A relay whose cores are saturated pushes almost on time,** because pushes are the first work of a block. In the model with 32 relays its push lags by 0.2 s and its replies as a middle by 0.9 s.
  Rating those would drain it before a burst. That is the remaining difference to the deleted design.
- **A fifth of the relays** is all that the share bound lets go. Further slow ones delay each block by up to the deadline of a push.
- **`relays-slow` sometimes takes 6.5 s for its first slow block,** against a limit of 6: once in five runs with this design, and once in three before it. The cause is not traced.
- **Probes** are about a quarter of a relay's packets. Most follow the delivery, off the critical path, and agreement needs over a third of the relays to send them, so I left them.
