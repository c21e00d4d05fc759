# The large load

32 MiB every 2 s from 16 rollups, and twice that for 15 s; 100,000 wallets, 200 storage nodes and 128 relays; 1 Gbit/s links in three sites with round trips of 90, 145 and 240 ms.

## The questions

One machine cannot answer them: a block moves 13 GiB between the servers and 10 GB through circuits, and its verdicts take 200 core-seconds.

1. **With the same bytes per node, what breaks first?** A quarter of every role (50 storage nodes, 32 relays, 25,000 wallets) gives each forwarder and each relay the bytes of the full size.
   Only the number of peers, and so the size of each write, differs. That is 96 machines, and cheap enough to repeat after each large change.
2. **At full size, which rows of the target table are missed, and do P1 to P5 hold?** That needs 378 machines.

## Predictions, before any change for this load

| Worst block's p99 | Target | Prediction |
|---|---|---|
| No fault, from the sealing | 3.5 s | 3.2 s |
| Twice the rate for 15 s | 3.5 s | 7 s: a window of three blocks is too small for a certificate after 2 s |
| A quarter of the servers silent in the burst | 8 s | 15 s |
| A transition; a failover | 5; 12 s | 6; 9 s |
| Highest sustained rate | 32 MiB/s | 28 MiB/s |
| A relay's peak memory | 2 GiB | 2.3 GiB |

## The first runs, at a quarter of the size

Storage nodes had 2 cores, relays 4, and the wallets 96 on 12 machines. One run each of 34563e9c.

| Worst block's p99 | Target | Predicted | Measured |
|---|---|---|---|
| No fault | 3.5 s | 3.2 s | **3.6 s**; the median block 2.8 s |
| Twice the rate for 16 s | 3.5 s | 7 s | **6.8 s** |
| A quarter of the servers silent in the burst | 8 s | 15 s | **Collapse:** three quarters of the wallets missed four blocks |
| 32 MiB/s for 25 s; 40 MiB/s | 32 MiB/s | 28 MiB/s | 5.1 s and rising; **collapse** |
| A mis-encoded block in a backlog | 10 s | | **12.5 s** |
| A relay's peak memory | 2 GiB | 2.3 GiB | **3.1 GiB**, and 3.7 at 40 MiB/s |

### Blocks 1 to 11: honest, 26 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 76 | 76 | 76 | producer-0 |
| relay: first row | 32 | 159 | 191 | 196 | relay-23, relay-27, relay-22 |
| storage: first row | 50 | 187 | 274 | 423 | storage-43, storage-34, storage-35 |
| relay: decodable | 32 | 924 | 1,092 | 1,130 | relay-21, relay-22, relay-18 |
| storage: decodable | 50 | 990 | 1,170 | 1,240 | storage-25, storage-44, storage-16 |
| relay: verified | 32 | 1,005 | 1,148 | 1,193 | relay-21, relay-22, relay-25 |
| relay: exit | 32 | 1,014 | 1,168 | 1,216 | relay-22, relay-21, relay-18 |
| producer: receipt | 1 | 1,419 | 1,419 | 1,419 |  |
| relay: certified | 32 | 1,452 | 1,468 | 1,474 | relay-31, relay-5, relay-14 |
| relay: middle | 32 | 1,640 | 1,696 | 1,743 | relay-22, relay-26, relay-2 |
| relay: entry | 32 | 1,878 | 1,944 | 1,999 | relay-4, relay-23, relay-25 |
| light: verdict | 22,500 | 2,269 | 2,548 | 3,580 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.50 | 2% | 4% | 0% | 3% | 90% |  | 0.0, 46.4 | 1,604 |
| storage machines (50) | 0.52 | 6% | 20% | 0% | 8% | 66% | 31% on node27 | 32.7, 79.5 | 4,433 |
| relay machines (32) | 0.99 | 7% | 18% | 0% | 7% | 68% | 46% on node73 | 70.3, 60.9 | 7,077 |
| light machines (12) | 2.35 | 22% | 8% | 0% | 8% | 62% | 49% on node94 | 48.4, 0.4 | 6,957 |

### Blocks 17 to 32: peak, 31 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 55 | 55 | 55 | producer-0 |
| relay: first row | 32 | 144 | 182 | 242 | relay-21, relay-27, relay-23 |
| storage: first row | 50 | 174 | 240 | 313 | storage-14, storage-49, storage-35 |
| relay: decodable | 32 | 1,055 | 1,158 | 1,331 | relay-21, relay-14, relay-15 |
| relay: verified | 32 | 1,094 | 1,206 | 1,395 | relay-21, relay-14, relay-27 |
| storage: decodable | 50 | 1,124 | 1,279 | 1,640 | storage-14, storage-32, storage-29 |
| producer: receipt | 1 | 1,831 | 1,831 | 1,831 |  |
| relay: certified | 32 | 1,845 | 1,919 | 1,992 | relay-21, relay-27, relay-29 |
| relay: exit | 32 | 1,857 | 1,955 | 2,373 | relay-21, relay-27, relay-14 |
| relay: middle | 32 | 2,527 | 2,689 | 3,122 | relay-21, relay-27, relay-30 |
| relay: entry | 31 | 2,669 | 2,788 | 3,060 | relay-21, relay-27, relay-23 |
| light: verdict | 25,000 | 3,443 | 4,081 | 8,535 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.71 | 4% | 5% | 0% | 2% | 89% |  | 0.0, 56.6 | 1,852 |
| storage machines (50) | 0.85 | 11% | 32% | 0% | 10% | 47% | 12% on node18 | 39.0, 96.9 | 5,149 |
| relay machines (32) | 1.48 | 12% | 25% | 0% | 13% | 50% | 22% on node79 | 79.5, 67.0 | 6,896 |
| light machines (12) | 3.94 | 39% | 10% | 0% | 6% | 45% | 29% on node93 | 55.6, 0.3 | 6,152 |

My prediction about the window was wrong, and processors were never the limit. The causes were these:

- **Servers overflowed their own links.** A storage node's interface sent 97 MiB per block, and its process 61. On every server link, 37% of the bytes were retransmissions.
  Each connection carries under 1 MiB per block, so BBR never leaves its start-up phase, and 81 of them send at once into a bottleneck that is not the local interface and queues about 100 ms.
  Losses then delayed pushes by a timeout, relays excluded each other without a fault, and 28,000 circuits were lost in the peak.
- **The block cache evicted the newest block.** It preferred uncertified blocks, and at this rate it is always full. Once two blocks awaited their certificates, exits never pushed the first, and waited for each other.

To find what pacing could gain before building it, I ran the first 30 s again with other kernel settings and the same binary:

| Worst block's p99 | No fault | Twice the rate | A storage node's interface, MiB out per block |
|---|---|---|---|
| BBR | 3.6 s | 6.8 s | 97 |
| CUBIC | 6.9 s | Collapse | 75 |
| BBR behind a local token bucket of 960 Mbit/s | 2.7 s | 3.7 s | 63 |

## After the first fixes

| Worst block's p99 | Target | First run | Quarter, f00d78ec | Half, 98581d44 |
|---|---|---|---|---|
| The first five blocks | 3.5 s | 3.6 s | 3.8 s | 6.0 s |
| Later blocks without a fault | 3.5 s | 3.4 s | 2.7 s | 3.4 s |
| Twice the rate | 3.5 s | 6.8 s | 5.0 s | 3.7 s |
| A quarter of the servers silent | 8 s | Collapse | 33.8 s; 23 wallets missed blocks | 29.0 s |
| A producer's stall | 12 s | | 15.3 s | 12.5 s |
| A transition with 36 heights of notice: its announcement; its first block | 5 s | | 8.1; 3.9 s | 7.4; 4.3 s |
| 32; 40; 48 MiB/s | | 5.1 s; collapse | 11; 20; 32 s | |
| The last rejection, in a backlog | 10 s | 12.5 s | 10.3 s | |
| The last of 15 lost blocks is rebuilt | 30 s | | Too few wallets | 33.5 s |
| A relay's peak memory | 2 GiB | 3.1 GiB | 1.9 GiB | 1.9 GiB; 2.0 in the recovery |

The second column has the pacer, the cache's new order and the exit's new window. Its relays had three cores, its machines no AVX-512, and its wallets' machines were saturated at 1 block per second, so the later runs give wallets a quarter more cores.
The third adds the order by height on relays' links. Each column is one run on other machines, so small differences mean nothing.

- **The median is at the limit.** After the peak of the third run, a relay could decode after 0.65 s, the certificate took 1.10 s, and the typical verdict 1.75 s, against a limit of 1.7 s.
- **Every miss without a fault was an exclusion.** Three slow machines verified the first large block up to 0.9 s after the median, with cold memory and cold TCP windows. Relays excluded them, and 18,000 circuits were rebuilt.
- **In the outage, relays' links are the limit.** The remaining relays have 1,040 wallets each, and send and receive 100 MB per block, which is 85% of a link at 1 block per second. The blocks that are lost during the detection can only be repeated by delaying all.
  In the second run they counted as catch-up and waited for the end of the burst. In the third, their replies filled the send queues, which closed 2,279 live links.

The readers' run at half size says nothing about its target. The producer's host began it 38 s late, because it was still waiting for a profile of the paused producer of the previous run.
That run also failed `fairness`: the late start submitted a backlog for tenants that the scenario declares to have none.
