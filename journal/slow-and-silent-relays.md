# Slow relays shed circuits between blocks, and silence needs no certificate

Draining and the ratings in this entry were later [deleted](relays-at-the-large-load.md#draining-is-deleted). The failure detection stayed, and draining [returned with another trigger](draining-slow-relays.md).

## Problem

On one-core machines with 192 relays and 50,000 light nodes, as the worst block's p99:

| Case | Measured | Target | Where the rest went |
|---|---|---|---|
| No fault | 1.3 to 1.45 s, one block 2.4 s | 1.4 s | The same 5 machines were last in every block. Half, 90% and the last exit had pushed after 373, 496 and 977 ms, and middles waited until 815 ms. The spike was an exclusion in the middle of a block |
| Five blocks at once | 6.9 s | 6 s | Those 5 verified after 5.7 s, and 90% of the relays after 2.7 s |
| A third of the relays killed | 3.5 s | 4 s | |
| A third of all servers partitioned | 13.9 s | 6 s | The certificate took 2 s, and every deadline counted from it. Relays then found different sets at different times, so nodes retried two or three times. 1,232 subscribed at a relay that was cut off too |

Two invariants were missing: a relay carries only what it can serve in the others' time, and silence is found in a fixed time by all relays together.

## The model

One machine has cheap packets and equal relays, and mine was saturated by other work. `TestModelOfSeparateMachines` in `internal/node/relay` runs the real relays and light nodes in simulated time.
Each relay's pipes charge one virtual core 130 µs per packet and 7 or 11 ms per MiB. Speeds are log-normal with a deviation of 0.27. Some 2,000 to 4,000 light nodes and small blocks represent the reference load, by scaling their costs.

```sh
go test ./internal/node/relay -run Model -v -model.script 5,partition,3 -model.relays 192 -model.light 4000 -model.outliers
```

I chose the costs from measurements and did not tune them. With the old code:

| Median / p99, s | Machines | Model |
|---|---|---|
| 64 relays: no fault | 1.26 / 1.7 | 1.27 / 1.9 |
| Burst | 9.5 / 10.7 | 6.5 / 9.0 |
| Kill | 7.3 / 10.5 | 7.0 / 10.9 |
| 192 relays, 5 of them three times as slow: no fault | 1.03 / 1.35 | 1.15 / 1.6 |
| Burst | 4.9 / 6.9 | 3.3 / 5.4 |
| Kill | 2.9 / 3.5 | 2.5 / 6.2 |

It has no cost for the producer, storage nodes or light nodes, which is why its bursts are faster. Its kill at 192 relays is too slow, probably because its slowest machines still had their full share there. Runs differ by up to 10%, and 20% in a partition.
It showed at once what the phase tables had hidden: for the second half of every hard case the median relay is 10 to 40% busy, and the slowest 100%.

The limit of a failover is the work of a median relay: about 1 s with 192 relays and 3 s with 64, after the failure is known.

## Design

[Weights](../docs/tuning.md#overload) and [failure detection](../docs/tuning.md#failure-detection) have the rules. The reasons:

- **The signal is a push's lag.** The load meter reads 100% for every relay under a CPU quota, and may miss a tunnel on the same core. Lag is what delays verdicts, whatever its cause.
- **The weight falls at once and rises by 1/8 per block.** With a fast rise, a producer that starves one set after another would collect circuits at a colluder. With the slow one, old paths keep the distribution of new ones.
  Peers enforce the rise, or two relays that alternate their weights would cause 20 hints a second.
- **Light nodes move by themselves.** A circuit is drained from the next height, so no message was added, and the gradual dismissal went. Hints travel with a block's replies, so the move follows a verdict.
- **The cap lowers the highest weights first.** Adding a constant would give the slowest machines a share back, and 1% of the nodes through them is the p99.
- **Closes leave once they are a quarter of a link's circuits.** Otherwise a drained relay would work for four more blocks. That replaced the rule for failed entries.
- **One probe rule during a block** replaced the heartbeat and probe after a delivery, at the same number of writes.

## Each change

The model's p99 in seconds. Each row includes those above it.

| | 64: no fault | Burst | Kill | Partition | 192: no fault | Burst | Kill | Partition |
|---|---|---|---|---|---|---|---|---|
| Before | 1.9 | 9.0 | 10.9 | 11.7; 12.6 with a late certificate | 1.6 | 5.4 | 6.2 | 9.3; 8.8 with a late certificate; 11.4 with the block 1.5 s late |
| Weights by lag, draining, holds that ignore light exits, early closes | 1.65 | 7.0 | 9.6 | | 1.05 | 3.7 | 2.6 | |
| Nodes replace a circuit when hints list its exit as down | | | 9.1 | 10.6 | | | | |
| Probes during a block, and shared reports | | | | 11.4 with a late certificate | | | 2.9 | 6.4 with the block late |
| No weight at 1.55 times the median instead of about 1.9 | 1.5 | 6.6 | 7.5 | 8.3 to 11.1 with a late certificate | 1.0 | 3.5 | 2.8 | 4.8 with a late certificate |
| A node asks again for the down relays after an unanswered Subscribe | | | | 9.1 | | | | 5.0 |
| The budget in proportion to the rating | 1.5 | 6.4 | 7.6 | | | | | |
| Decreases of at least 4, and one hint per 24 s after three | 1.7 | 7.8 | 8.1 | | | | | |

The last row is the price of the damping that real machines need. The model shows no gain from the two before it. The first is for relays that are found in two groups, which cost one run of `partition-thirds` 5.6 s instead of 2.8.
The burst of 3.7 s was measured with urgent hints, below. The partition at 192 relays was not measured without the probes, so their part of that gain is not separated from that of the weights.
With 32 relays, of which the slowest is saturated, a burst fell from 60 s to 20 to 25 s.

## On 192 machines

One run each, on different machines and with other changes to the producer and the servers. The second lacks the last three rows above.

| Worst block's p99, s | Before | After |
|---|---|---|
| No fault, blocks 7 to 12 | 1.31 to 1.37, and one at 2.4 | 1.13 to 1.37. Block 13 took 2.2, because a few machines stalled for 1.5 s |
| The median verdict there | 1.0 to 1.1 | 0.8 to 0.95 |
| Burst | 6.9 | 5.1, of which the certificate took 3.3 |
| Kill | 3.5 | 4.6 |

Real machines' speeds vary from block to block, which the model lacks. The weights follow the lower envelope, so 30% of the relays had shed load by block 13, and the budget was spent after the burst.
Half of all circuits and a fifth of the subscribers moved within 24 blocks. Two relays that were slow later kept 1.25 times the uniform share, and were last in the kill.
Every decrease of 3 also reached every light node, which downloaded 22,480 B per block instead of 19,980, and wrote 1.41 times instead of 1.10.
That is why the budget is now granted in proportion to the rating, and why small decreases and frequent hints are gone. The hints of 192 relays now cost at most 160 B per block after the first three.

P5's figure on pairs is unchanged in `linkability-small`: 51.69 to 52.05% in six runs before, and 51.62 to 52.05% in six after. That scenario drains no circuit. `linkability` gave 51.6% in one run with 403 drained ones.

## What failed

- **Hints in a write of their own, as soon as a weight falls.** They gain one block. But after a failover with 64 relays, five rounds of hints and moves kept the median relay saturated for 4 s more, and the third block took 7.9 s instead of 3.6.
- **Timing a backlog's pushes from their own header.** That multiplies the lag of the whole backlog, and every slightly slow relay asked for nothing.
- **Counting a missing push at the next block and again on arrival.** With a race that lost the arrival, two relays excluded honest peers in `relays-drop-samples`.
- **Believing old reports of silence.** After a heal, 20 of 21 relays were found silent again and excluded for a minute. A report must now be newer than the peer's last frame.
- **No gain:** a step gap that does not grow with the roster (6.55 against 6.48 s); a window of one block without slack (24 against 21 s); draining only while no samples are awaited (25.5 against 24.4 s).
- **Worse:** a third of the gain without slack (27 and 49 s against 21); leaving a slow entry although blocks are pending (26 and 31 s).

## What stands in the way

- **Weights need two samples and a block to travel,** so the first three blocks have the old tail.
- **With 64 relays a failover saturates the median relay for 3 to 4 s.** Only cheaper requests and fewer writes to light nodes can shorten that.
- **`scarce-relays-burst` was not shown to pass.** Its throttled relays lose their time slots on a busy host. Single runs took 43 to 79 s with other work on 60% of the cores, and the old code missed blocks on a saturated host; none of these compare.
  Its slowest relays have no spare time, weights move load only just before the burst, and its block 7 must take 3 s while four more arrive.
- **Beyond the network's capacity, moves make it worse.** With 32 relays at 1.3 times the cost, the worst block took 100 s instead of 74.
- **A backlog of over 45 s** still ends in dummies.
- **A verdict takes 3.06 round trips and the light node's link.** The samples are at the entry after 2, so all of it is the certificate.

## A push is owed only for a certified block

Ratings start before the certificate, so at first they also counted blocks that honest relays must not push. In `notice-flood`, colluders pushed a series of mis-encoded blocks, the honest relays excluded
each other, and the next honest block took 9 to 12 s instead of 0.5 s. Rating only the pushes that arrive fixed that, but let a producer that starves thirds in turn cause a second failover.
A missing push now counts once its block is certified. The runs on separate machines precede this fix.
