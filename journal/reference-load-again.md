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
