# The reference load on the final design

The pacer, forwarding by speed, one-round witnesses and the deletion of circuit draining came after [the last run at this load](thousand-machines.md).

## The questions

1. **Where does the time go now, and did the deletion of draining cost anything?** One machine cannot say: the tail comes from slow machines among 392, and from the tunnel's cost per packet.
   It needs every server on its own core, but the light nodes can share 50 machines. That is 444 machines, for `main-job` and `main-job-overload`.
2. **After the fixes that this suggests, which rows of the target table are met, and do P1 to P5 hold?** That is the brief's demonstration, on 1,000 machines if they can be had.

## Predictions for the first run

| Worst block's p99 | Target | Last run | Prediction |
|---|---|---|---|
| The first block; no fault | 2; 1.4 s | 1.7; 1.6 s | 2.0; 1.8 s |
| A third of the storage nodes killed | 1.8 s | 2.7 s | 1.8 s |
| Then five blocks at once | 6 s | 10.6 s | 5.5 s |
| Then a third of the relays killed | 4 s | 5.4 s | 4.0 s |
| 64 relays: no fault; the burst; the kill | 3; 15; 15 s | 2.8; 10.3; 12.7 s | 2.8; 13; 11 s |

## The first run

One run of each at 4dfd9f83. No block was missed.

| Worst block's p99 | Target | Predicted | Measured |
|---|---|---|---|
| The first block; no fault | 2; 1.4 s | 2.0; 1.8 s | **3.0; 2.4 s**; the median block 1.5 s |
| A third of the storage nodes killed | 1.8 s | 1.8 s | **1.82 s** |
| Then five blocks at once | 6 s | 5.5 s | **7.5 s** |
| Then a third of the relays killed; from the fourth block | 4; 2 s | 4.0 s | 3.4; 1.7 s |
| 64 relays: the first block; no fault; the burst; the kill | 3; 3; 15; 15 s | 2.8; 13; 11 s | **3.3**; 2.4; 9.7; 7.7 s |

### Blocks 4 to 13: honest, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 89 | 89 | 89 | producer-0 |
| relay: first row | 192 | 105 | 112 | 160 | relay-46, relay-133, relay-92 |
| storage: first row | 200 | 109 | 122 | 154 | storage-24, storage-34, storage-42 |
| relay: decodable | 192 | 240 | 275 | 781 | relay-46, relay-69, relay-133 |
| relay: verified | 192 | 276 | 378 | 1,038 | relay-46, relay-92, relay-69 |
| relay: exit | 192 | 371 | 486 | 1,409 | relay-46, relay-87, relay-92 |
| storage: decodable | 200 | 391 | 480 | 708 | storage-50, storage-12, storage-42 |
| producer: receipt | 1 | 554 | 554 | 554 |  |
| relay: certified | 192 | 559 | 570 | 765 | relay-46, relay-173, relay-19 |
| relay: middle | 192 | 857 | 900 | 1,231 | relay-46, relay-69, relay-28 |
| relay: entry | 190 | 899 | 942 | 1,033 | relay-173, relay-46, relay-19 |
| light: verdict | 50,000 | 1,060 | 1,267 | 1,727 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.27 | 10% | 17% | 0% | 9% | 64% |  | 0.1, 11.1 | 1,339 |
| storage machines (200) | 0.29 | 10% | 19% | 0% | 7% | 64% | 29% on node236 | 10.4, 20.2 | 2,189 |
| relay machines (192) | 0.44 | 16% | 28% | 0% | 7% | 49% | 15% on node94 | 19.4, 14.0 | 5,396 |
| light machines (50) | 1.74 | 18% | 3% | 0% | 3% | 75% | 56% on node397 | 19.0, 0.3 | 5,247 |

### Blocks 17 to 21: burst, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 1,855 | 1,855 | 1,855 | producer-0 |
| relay: first row | 192 | 1,877 | 1,889 | 2,155 | relay-117, relay-92, relay-133 |
| storage: first row | 134 | 1,879 | 1,896 | 2,009 | storage-42, storage-19 |
| relay: decodable | 192 | 2,150 | 2,220 | 5,892 | relay-117, relay-92, relay-133 |
| storage: decodable | 134 | 2,296 | 2,442 | 2,733 | storage-42, storage-117, storage-123 |
| relay: verified | 192 | 2,301 | 2,844 | 7,481 | relay-117, relay-28, relay-133 |
| relay: exit | 192 | 2,463 | 3,259 | 7,549 | relay-117, relay-133 |
| relay: middle | 192 | 3,128 | 3,470 | 6,938 | relay-117, relay-113 |
| producer: receipt | 1 | 3,741 | 3,741 | 3,741 |  |
| relay: certified | 192 | 3,820 | 3,923 | 6,559 | relay-117, relay-133 |
| relay: entry | 189 | 3,823 | 3,936 | 4,277 | relay-133, relay-113, relay-125 |
| light: verdict | 50,000 | 4,904 | 5,587 | 7,057 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.46 | 16% | 30% | 0% | 11% | 43% |  | 0.1, 10.3 | 2,534 |
| storage machines (134) | 0.30 | 10% | 21% | 0% | 8% | 61% | 21% on node236 | 9.5, 23.1 | 2,076 |
| relay machines (192) | 0.50 | 18% | 32% | 0% | 10% | 40% | 3% on node135 | 18.7, 14.1 | 4,192 |
| light machines (50) | 1.76 | 18% | 4% | 0% | 4% | 75% | 38% on node410 | 19.2, 0.2 | 4,011 |

- **Slow storage nodes no longer matter, and the deletion of draining cost nothing with 64 relays.** The kill fell from 12.7 to 7.7 s there, and a wallet's writes from 1.44 to 1.04.
- **Five slow relays of 192 were last in every phase, all run long.** Half of the exits had sent after 0.37 s, and the middles waited until 0.86 s. In the burst the slowest verified after 7.5 s, and 90% after 2.8 s.
  Each relay is on the path of 8% of the wallets, so halving its weight does nothing for the p99.
- **The producer extended the blocks of the burst concurrently,** in memory that it had never touched, and its one core was saturated for 3 s. The second block left after 1.3 s.
  It now extends one at a time. On an idle machine, with one core for the producer, 9 + 9 servers and five alternating runs, the burst's median verdict fell from 637 ms (573 to 1,172) to 499 (440 to 582),
  the last from 667 to 607 ms, and its peak memory from 305 to 212 MiB.
- **The block during which the storage nodes died** was decodable everywhere after 0.7 s, and certified after 1.4 s. The producer chose between early and late witnesses once, before the kill.
  It now asks as soon as the links are gone, which took that receipt from 6.5 to 4.5 round trips in simulated time.

## Two small runs before the last

Half of the reference load (223 machines) should show whether the draining of slow relays works on real ones, and what the settings of wake-ups and acknowledgements gain, which loopback cannot show.
Three eighths of the large load (149 machines) is the least with enough wallets for a rebuild. It should show whether P1 and P3 now hold there, on real TCP.

| Half of the reference load, 9b6c593e | |
|---|---|
| No fault; a third of the storage nodes killed; the burst | 1.8; 1.2; 4.3 s |
| A third of the relays killed | 9.2 s, all on [one wallet host](draining-slow-relays.md) |
| The last rejection: honest storage nodes; colluders | 1.5; 3.9 s |

Its first two blocks say nothing, because the copy of the program ended after time zero. A build without draining had a p99 of 1.0 to 1.8 s on the same machines, none of which stayed slow, so this run does not show what draining gains.
The [other small run](large-load.md#three-eighths-of-the-size) is with the large load.

## The last run: 500 machines

Again, no cluster of over 500 machines could be had. Each server had a one-core machine, and the light nodes 530 cores on 106. Some machines lacked AVX-512. One run of each scenario at 06ce7705;
[the performance page](../docs/performance.md#separate-machines) has the table. The machines are not those of the first run, and the swarm's garbage collection changed too, so the two runs do not separate the gain of any change.

| Worst block's p99 | Target | 4dfd9f83 | 06ce7705 |
|---|---|---|---|
| The first block | 2 s | 3.0 s | 3.3 s; 1.5 to 1.9 s in the five later runs with 192 relays |
| No fault; the median block | 1.4 s | 2.4; 1.5 s | 1.5; 1.2 s |
| A third of the storage nodes killed | 1.8 s | 1.82 s | 1.4 s |
| The burst | 6 s | 7.5 s | 6.3 s |
| A third of the relays killed | 4 s | 3.4 s | 3.6 s |
| 64 relays: the first three blocks; later ones | 3 s | 3.3; 2.0 s | 4.8; 3.0 s |
| 64 relays: the burst; the kill | 15 s | 9.7; 7.7 s | 9.4; 12.8 s |

With 64 relays three of the four figures got worse. I do not know whether that is the machines or the new rules for slow relays and failovers.

### Blocks 4 to 13: honest, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 66 | 66 | 66 | producer-0 |
| relay: first row | 192 | 83 | 93 | 102 | relay-91, relay-30, relay-48 |
| storage: first row | 200 | 89 | 101 | 121 | storage-146, storage-1, storage-19 |
| relay: decodable | 192 | 257 | 277 | 348 | relay-30, relay-39, relay-66 |
| relay: verified | 192 | 337 | 394 | 587 | relay-181, relay-30, relay-17 |
| relay: exit | 192 | 431 | 534 | 831 | relay-181, relay-2, relay-36 |
| storage: decodable | 200 | 440 | 542 | 669 | storage-174, storage-12, storage-19 |
| producer: receipt | 1 | 618 | 618 | 618 |  |
| relay: certified | 192 | 636 | 701 | 831 | relay-181, relay-30, relay-36 |
| relay: middle | 190 | 694 | 842 | 942 | relay-17, relay-32, relay-47 |
| relay: entry | 190 | 749 | 806 | 942 | relay-181, relay-24, relay-36 |
| light: verdict | 50,000 | 972 | 1,059 | 1,451 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.22 | 8% | 13% | 0% | 2% | 76% |  | 0.1, 11.1 | 1,310 |
| storage machines (200) | 0.38 | 14% | 24% | 0% | 9% | 53% | 32% on node250 | 10.4, 20.2 | 2,188 |
| relay machines (192) | 0.57 | 21% | 36% | 0% | 10% | 33% | 12% on node183 | 19.4, 13.9 | 4,744 |
| light machines (106) | 1.09 | 18% | 4% | 0% | 2% | 76% | 58% on node425 | 8.8, 0.1 | 2,400 |

### Blocks 17 to 21: burst, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 1,111 | 1,111 | 1,111 | producer-0 |
| storage: first row | 134 | 1,163 | 1,182 | 1,239 | storage-57, storage-2, storage-99 |
| relay: first row | 192 | 1,199 | 1,260 | 1,446 | relay-31, relay-38, relay-53 |
| relay: decodable | 192 | 1,488 | 1,652 | 3,009 | relay-53, relay-30, relay-173 |
| storage: decodable | 134 | 1,600 | 1,723 | 2,047 | storage-18, storage-52, storage-57 |
| relay: verified | 192 | 1,652 | 2,646 | 3,962 | relay-53, relay-25, relay-30 |
| relay: exit | 192 | 2,462 | 3,685 | 5,356 | relay-25, relay-39, relay-53 |
| relay: middle | 190 | 3,098 | 3,267 | 4,001 | relay-53, relay-31, relay-123 |
| producer: receipt | 1 | 3,277 | 3,277 | 3,277 |  |
| relay: certified | 192 | 3,331 | 3,427 | 3,597 | relay-72, relay-123, relay-138 |
| relay: entry | 190 | 3,335 | 3,432 | 3,651 | relay-53, relay-142, relay-150 |
| light: verdict | 50,000 | 5,588 | 5,802 | 6,300 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.37 | 14% | 23% | 0% | 8% | 54% |  | 0.1, 10.2 | 2,663 |
| storage machines (134) | 0.38 | 12% | 25% | 0% | 9% | 53% | 36% on node296 | 9.5, 23.0 | 2,226 |
| relay machines (192) | 0.61 | 21% | 40% | 0% | 14% | 25% | 2% on node74 | 18.6, 14.0 | 4,131 |
| light machines (106) | 1.02 | 16% | 5% | 0% | 3% | 77% | 37% on node425 | 8.9, 0.1 | 1,843 |

The limit without a fault is 0.7 s. The typical verdict takes 1.4 times that, the median block's p99 1.8 times, and the worst block's 2.1 times. Relays' machines are the busiest, and over half of their busy time is sending.

## What stands in the way

- **The first block on new machines.** Two relays verified it after 2.8 s, against 0.7 s for the median. One lost 60% of its time to the hypervisor. Every phase was slower too, from the producer's 225 ms instead of 66.
  The first blocks of later runs on the same machines met the target, so memory that the machine has never touched is the first suspect. Draining needs one late block, so it cannot help here.
- **No fault.** Nine of ten blocks met 1.4 s. In the 109 blocks of `roster-change`, away from its publication, the median p99 was 1.45 s and the worst 3.2 s, so a longer run has a worse worst block.
  One relay is on the path of 9% of the wallets, and any stall sets that block's p99. Only a second path per sample would hide it, and a wallet that may choose between answers samples less securely.
- **The burst.** The producer had sent the last block after 2.2 s, and the median relay had all certificates after 3.8 s. Relays' machines were 25% idle on average and 2% at the least, and the last exit sent after 5.9 s.
  The typical verdict took 5.6 s although 90% of the exits had sent after 3.7 to 4.8 s. So most wallets waited for the last exits, probably in their middles' holds. I did not trace that.
- **A transition's publication costs 6.8 s for three blocks.** Every server then opens the next epoch's links to all others at once. Storage machines were saturated for 3 s and relays' for 4 s, and sent about 2,500 packets per second.
  The new servers shared machines with old ones, and one such relay's machine was saturated for over 12 s. The epoch's first block took 2.5 s. Links keyed by identity alone would remove this work, and spreading the dials over the notice would hide it. Neither is built.
- **The partition's first block took 6.2 s,** with a p50 of 4.1 s, and the power loss's 2.2 s. Both are silent failures, which only a timeout shows.
- **Wallet churn.** 28 of 30 blocks met 2.5 s, and two took 3.0 and 3.3 s. Relays used 1.8 times their usual CPU time, against 1.5.
- **The recovery with 64 relays took 20.6 s.** The 624,000 dials saturated a relay's machine for the first 10 s. A second wave of uploads, three times the rate of the first, arrived just after the rebuild, and the next block took 7.5 s.
  One wallet of 48,500 had no verdict on that block 16 s later, when the run ended. I have not traced either. The earlier 12.7 s was with 192 relays.

In `linkability`, up to 50 wallets per block lack a verdict. That scenario stops and replaces wallets throughout, and does not check for missed blocks.

The scenarios ran twice on machines with 8 cores, without `soak`. At d59c6f01 `wide-area` and `light-recovery-many` failed. The first then passed four times of four, and the second failed seven times of ten, as often as 4dfd9f83 did.
At 75d7c03f that one passed. `light-mass-arrival` missed 2 s by 0.09 s, and `relays-slow` 6 s by 0.55 s.

## One machine

`benchmarks/crashes` on 32 idle cores, alternating. No block was missed. My filter dropped the latencies, so the last ones are those of 5138abc.

| Core-seconds per block | Storage nodes | Relays | Light nodes | All |
|---|---|---|---|---|
| 22014cf | 22.2, 19.3, 18.8 | 29.5, 25.8, 24.5 | 25.7, 23.9, 23.0 | 77.8, 69.4, 66.7 |
| 75d7c03f | 24.5, 22.0, 21.9 | 30.7, 28.0, 27.3 | 27.8, 27.6, 27.3 | 83.3, 77.9, 76.7 |

Every role costs a tenth more than in the release, and a whole run, with its start, 1.4 times as much. I have not traced either.

| Worst block's p99, three runs | Target | 5138abc | 22014cf |
|---|---|---|---|
| No fault: the first block | 1.2 s | 2.7, 3.1, 3.5 s | 2.8, 3.0, 3.9 s |
| No fault: later blocks | 1.2 s | 2.3, 2.5, 3.0 s | 2.2, 2.3, 3.5 s |
| A third of the relays killed | 4 s | 9.8, 10.1, 20.9 s | 8.0, 9.1, 10.3 s |
| Then a third of the storage nodes killed | 2 s | 2.2, 3.2, 7.5 s | 2.1, 2.1, 2.2 s |

At 06ce7705, beside other work, `scarce-relays` took 8.1 s with 0.99 times the CPU time per verdict, and `scarce-relays-burst` 26.4 s. Neither missed a block.
