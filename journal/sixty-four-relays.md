# 64 one-core relays on separate machines

## The starting point

At 22014cf, on 1,000 one-core machines with 50,000 light nodes and 8 MiB blocks (milliseconds from submission, median over the blocks):

| | 192 relays, every 4 s | 64 relays, every 12 s | 64 relays, every 4 s |
|---|---|---|---|
| Verdict: typical, slowest 1% | 1,576, 1,975 | 2,399, 5,173 | 13,594, 60,342; some never |
| Limit, by count | 700 | 900 | 900 |
| Relay has verified: half, 90%, last | 767, 858, 1,289 | 686, 1,149, 2,002 | 1,009, 1,949, 3,938 |
| Exit has sent | 870, 1,008, 1,747 | 1,179, 2,037, 5,676 | 3,557, 12,745, 19,181 |
| Relay has the certificate | 1,136, 1,181, 1,461 | 1,079, 1,206, 1,789 | 1,110, 1,348, 1,655 |
| Middle has sent | 1,356, 1,429, 1,635 | 1,493, 1,879, 2,060 | 2,530, 3,724, 6,159 |
| Entry has sent | 1,412, 1,476, 1,713 | 1,702, 1,843, 2,433 | 2,953, 3,673, 81,449 |
| Relays: % user, kernel, hypervisor, idle | 13, 37, 9, 41 | 17, 45, 15, 23 | 20, 47, 17, 16 |
| A relay in 4 s: MiB in, out; packets | 19, 14; 5,300 | 41, 45; 13,400 | 38, 37; 13,300 |

Every hard case had one cause: whoever was late was asked for more.

## The question

One machine cannot say whether the redesign ends that collapse. There a packet costs a few microseconds and all relays are equally fast.
On separate machines a packet costs about 60 µs, and speeds differ by a factor of 2.

**Do 64 one-core relays carry 50,000 light nodes at 4 s, through the loss of a third of the storage nodes, a burst of five blocks and the loss of a third of the relays?
And where does a relay's time go there?**

The smallest cluster that answers it has 200 machines: the producer and the 64 relays on one core each, 200 storage nodes on 40 machines with four cores,
the light nodes on 94 more, and the reader with the clock on one.

Predictions: without a fault, a p99 of 2.5 to 3 s; the burst in 9 to 12 s; the loss of the relays in 10 to 15 s, because the 43 that remain are then nearly saturated.
With the new relay alone and the old light node, no collapse without a fault, but one after the burst.

## Five runs of the main job

The worst block's p99 in seconds. Each run had other machines, so differences below about 30% may be noise.

| Build | First block | No fault | Storage killed | Burst | Relays killed | Missed verdicts |
|---|---|---|---|---|---|---|
| 22014cf, on 1,000 machines | | collapse | | | | most |
| 1. Constant-rate wallets, slack and weights, the credit window; still with reservations | 7.6 | 3.4 | 2.9 | 13.5 | 33.6 | 95 |
| 2. With terms and header version 2; renewals restart slowly, and a failover names its entry to one standby | 4.6 | 3.6 | 2.1 | 10.3 | 15.0 | 0 |
| 3. Urgent work does not yield; load rises within one block; the next entry follows weights | 2.8 | 2.8 | 1.5 | 9.3 | 8.1 | 0 |
| 4. 5102dea: the witness gate, and a probe's timeout fixed when it is sent | 2.3 | 2.3 | 1.6 | 8.1 | 7.8 | 0 |
| 5. 565e4c0: [evidence before the next block](evidence-before-the-next-block.md) | 2.7 | 2.5 | 1.9 | 10.7 | 10.5 | 0 |
| Target | 3 | 3 | 15 | 15 | 15 | 0 |

The fifth run is slower than the fourth. Its change adds no packets here (7,561 against 7,616), and relays used 15% more CPU time without a fault, so I suspect slower machines. One run cannot tell.

The predictions for the steady state and the burst were right. I did not run the new relay with the old light node, so that prediction is untested.
[constant-rate.md](constant-rate.md), [slack.md](slack.md), [terms.md](terms.md) and [pipeline-by-credit.md](pipeline-by-credit.md) give what each change gains by itself on one machine.

What the first run showed, and one machine had not:

- **The relay's process is the smaller part.** It used 0.2 of a core while its machine was 70% busy. Bytes and packets cost more than our code.
- **The first block was the slowest.** An idle network reports slack, so slow relays were excluded during the first block, and 2,800 circuits per relay were rebuilt.
- **A yield costs 50 to 200 ms on a saturated core.** Workers that yielded after each batch answered a failover's circuits only when the blocks had stopped. That was the 33 s.

## Where the time goes, in the fourth run

The limit is 0.9 s. It adds the steps of one block on a median machine, without overlap: the producer 60 ms, forwarding and verifying 170, a relay's three hops 550, and a machine of light nodes 120.
The median block's p99 is 1.43 s, or 1.6 times the limit, and the worst block's 2.3 times. Five blocks at once have a limit of about 3.8 s (five times the relay's 720 ms, and the rest once), and took 2.1 times that.

### Blocks 4 to 13: honest, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 49 | 49 | 49 | producer-0 |
| relay: first row | 64 | 56 | 64 | 80 | relay-2, relay-12, relay-59 |
| storage: first row | 200 | 67 | 75 | 93 | storage-147, storage-2, storage-85 |
| relay: decodable | 64 | 150 | 176 | 295 | relay-28, relay-18, relay-29 |
| relay: verified | 64 | 190 | 273 | 515 | relay-28, relay-18, relay-59 |
| storage: decodable | 200 | 263 | 318 | 528 | storage-130, storage-17, storage-57 |
| producer: receipt | 1 | 356 | 356 | 356 |  |
| relay: exit | 64 | 401 | 540 | 1,171 | relay-28, relay-32, relay-18 |
| relay: certified | 64 | 429 | 496 | 552 | relay-34, relay-28, relay-59 |
| relay: middle | 64 | 682 | 868 | 971 | relay-34, relay-2, relay-9 |
| relay: entry | 63 | 756 | 844 | 966 | relay-28, relay-21, relay-32 |
| light: verdict | 50,000 | 1,098 | 1,286 | 1,567 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.16 | 5% | 10% | 0% | 1% | 83% |  | 0.0, 11.2 | 928 |
| storage machines (40) | 0.74 | 6% | 12% | 0% | 6% | 76% | 47% | 50.9, 67.2 | 8,255 |
| relay machines (64) | 0.59 | 21% | 38% | 0% | 14% | 27% | 5% | 38.3, 42.5 | 7,616 |
| light machines (94) | 0.92 | 16% | 7% | 0% | 4% | 73% | 44% | 10.1, 0.1 | 2,932 |
| relay processes | 0.20 | 15% | 5% |  |  | 80% | 75% |  |  |

### Blocks 17 to 21: burst, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 896 | 896 | 896 | producer-0 |
| storage: first row | 134 | 935 | 944 | 952 | storage-130, storage-18, storage-98 |
| relay: first row | 64 | 1,044 | 1,148 | 1,314 | relay-28, relay-18, relay-38 |
| storage: decodable | 134 | 1,130 | 1,222 | 1,352 | storage-17, storage-130, storage-170 |
| relay: decodable | 64 | 1,344 | 1,761 | 2,905 | relay-28, relay-38, relay-62 |
| relay: verified | 64 | 1,793 | 2,719 | 5,304 | relay-28, relay-38, relay-62 |
| producer: receipt | 1 | 1,968 | 1,968 | 1,968 |  |
| relay: certified | 64 | 2,095 | 2,232 | 2,371 | relay-26, relay-28, relay-55 |
| relay: exit | 64 | 3,261 | 4,680 | 7,145 | relay-62, relay-28 |
| relay: middle | 64 | 3,728 | 4,052 | 5,977 | relay-28, relay-48 |
| relay: entry | 63 | 4,095 | 4,248 | 7,087 | relay-18, relay-28, relay-62 |
| light: verdict | 50,000 | 6,316 | 7,459 | 8,390 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.30 | 11% | 19% | 0% | 5% | 65% |  | 0.1, 9.6 | 2,528 |
| storage machines (40) | 0.51 | 4% | 8% | 0% | 4% | 83% | 54% | 28.3, 42.0 | 4,958 |
| relay machines (64) | 0.64 | 25% | 39% | 0% | 16% | 20% | 1% | 37.3, 43.3 | 7,038 |
| light machines (94) | 0.97 | 16% | 8% | 0% | 6% | 70% | 28% | 10.1, 0.1 | 2,419 |
| relay processes | 0.27 | 19% | 9% |  |  | 73% | 69% |  |  |

### Blocks 25 to 30: relay-crash, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 45 | 45 | 45 | producer-0 |
| relay: first row | 43 | 51 | 59 | 78 | relay-28, relay-34, relay-47 |
| storage: first row | 134 | 57 | 67 | 89 | storage-61, storage-82, storage-89 |
| relay: decodable | 43 | 173 | 188 | 240 | relay-3, relay-18, relay-34 |
| relay: verified | 43 | 198 | 266 | 424 | relay-18, relay-3, relay-28 |
| storage: decodable | 134 | 219 | 280 | 378 | storage-17, storage-21, storage-24 |
| producer: receipt | 1 | 527 | 527 | 527 |  |
| relay: certified | 43 | 586 | 677 | 793 | relay-28, relay-10, relay-33 |
| relay: exit | 43 | 588 | 784 | 1,329 | relay-28, relay-47, relay-33 |
| relay: middle | 43 | 912 | 1,057 | 1,136 | relay-24, relay-34, relay-28 |
| relay: entry | 43 | 1,084 | 1,167 | 1,443 | relay-3, relay-10, relay-18 |
| light: verdict | 50,000 | 1,433 | 1,702 | 2,021 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.16 | 6% | 10% | 0% | 1% | 83% |  | 0.1, 9.6 | 2,042 |
| storage machines (40) | 0.39 | 3% | 7% | 0% | 5% | 86% | 63% | 28.4, 38.4 | 5,245 |
| relay machines (64) | 0.48 | 17% | 31% | 0% | 14% | 38% | 6% | 36.7, 44.9 | 11,741 |
| light machines (94) | 0.83 | 11% | 9% | 0% | 7% | 73% | 33% | 10.2, 0.4 | 5,626 |
| relay processes | 0.16 | 17% | 6% |  |  | 76% | 69% |  |  |

"Entry" is the first write of a block. The last relays are the same few slow machines in every phase, and they are 95% busy. A weight sheds their circuits only at renewals, which takes about 45 blocks.

## Other scenarios

| Scenario | First run | After | What changed |
|---|---|---|---|
| `recovery`: rebuilt; nodes that lacked the next block | 17.7 s; 14,787 | 14.4 s; 1 | A node that had lost a circuit waited for all twelve connections before it sought other relays' word on retention, and a total loss postpones those for a minute |
| `recovery` with 32 MiB | | 17.4 s; 241 | 50,000 nodes could not rebuild it before. The next block's p99 was 17 s, because 64 relays are too few for its samples |
| `promises`: last rejection, with silent entries; honest blocks | 5.6, 9.8 s; 39 s | 2.8, 7.4 s; 21 s | The changes of runs 3 and 4 |
| `promises` with 16,700 nodes | | 1.6, 5.0 s; 5.2 s | |
| `promises-honest-servers` | | 1.3 s; 3.2 s | |
| `partition-and-churn`: partition; churn | 18.7; 4.3 s | Not repeated | Build 4 targets the partition's second wave of circuits |
| `main-job` with 16,700 nodes | | 1.1, 0.9, 0.9, 4.4 and 2.5 s in the columns above | An estimate for 192 relays |

I fetched the second `promises` run a few seconds before its final rebuild, so its P1 rests on the first run and on the one with 16,700 nodes.

## What stands in the way

- **After colluders' attacks, honest blocks take 21 s.** Each bad block costs a relay 9,400 writes and 100 MiB of proofs. The colluding relays also saturate themselves with notices, so half of the relays are slow.
  In the first run, exclusions then moved 15,000 light nodes, withheld heights caused 300 to 450 queries per relay and second, and nodes wrote 4.5 times per block. That rate was the same in the second run. It is still lateness that creates work.
- **A partition takes 18.7 s,** against 8 s for a crash. Silent relays are found only by timeouts, and the failover's own load stretches those.
- **A recovery still makes 680,000 dials** (863,000 before). Most go to closed ports while the relays restart, and the rest restore twelve connections per node.
- **Packets:** 7,616 against 6,500. Keepalives are 2,500 of them: a poll, its answer and an acknowledgement. Answering only when there is news would save 800.
- **CPU time on one machine rose by a quarter** instead of falling by 40% (`crashes`, medians of 85 and 68 core-seconds). With 10,000 nodes side by side, the light nodes took 5.9 against 3.9 core-seconds per block.
  The profile is flat, but the Go scheduler's share rose from 10% to 18%: keepalives that are spread over time wake a process one by one. Aligning their timers to a coarse grid is the next thing to try.
