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

A further run at a quarter of the size (b04dfc8a) had bounded send queues and a pacer that keeps a proven rate. The outage took 11.6 s and closed no link. Relays received 105 to 130 MB/s for the ten seconds after the detection.

## Full size

One run of each scenario at 42415f6f, on 414 machines: storage nodes with 2 cores, relays with 4, the wallets on 60 machines with 8, and 24 gateways. [The performance page](../docs/performance.md#the-large-load) has the table.
The limit of 1.7 s adds a forwarder's 82 MiB, the three hops on a relay's link, and the one-way delays.

### Blocks 1 to 10: honest, 27 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 75 | 75 | 75 | producer-0 |
| relay: first row | 128 | 167 | 207 | 227 | relay-86, relay-97, relay-104 |
| storage: first row | 200 | 173 | 209 | 244 | storage-191, storage-134, storage-147 |
| relay: decodable | 128 | 696 | 721 | 763 | relay-94, relay-116, relay-47 |
| relay: verified | 128 | 743 | 776 | 905 | relay-116, relay-94, relay-70 |
| relay: exit | 128 | 763 | 800 | 1,008 | relay-116, relay-94, relay-17 |
| storage: decodable | 200 | 851 | 884 | 956 | storage-188, storage-178, storage-112 |
| producer: receipt | 1 | 1,134 | 1,134 | 1,134 |  |
| relay: certified | 128 | 1,165 | 1,204 | 1,254 | relay-116, relay-94, relay-86 |
| relay: middle | 128 | 1,241 | 1,393 | 1,435 | relay-87, relay-94, relay-14 |
| relay: entry | 128 | 1,392 | 1,424 | 1,455 | relay-17, relay-110, relay-49 |
| light: verdict | 90,000 | 1,743 | 1,930 | 2,584 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.77 | 4% | 6% | 0% | 3% | 88% |  | 0.1, 34.4 | 2,542 |
| storage machines (200) | 0.56 | 8% | 20% | 0% | 6% | 66% | 37% on node190 | 33.9, 55.5 | 4,339 |
| relay machines (128) | 1.21 | 9% | 22% | 0% | 9% | 61% | 21% on node318 | 71.8, 58.3 | 8,835 |
| light machines (60) | 2.18 | 21% | 6% | 0% | 4% | 69% | 29% on node354 | 40.8, 0.3 | 5,349 |

### Blocks 17 to 32: peak, 32 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 46 | 46 | 46 | producer-0 |
| relay: first row | 128 | 137 | 186 | 361 | relay-59, relay-87, relay-97 |
| storage: first row | 200 | 138 | 181 | 230 | storage-112, storage-174, storage-180 |
| relay: decodable | 128 | 728 | 772 | 1,695 | relay-59, relay-110, relay-94 |
| relay: verified | 128 | 768 | 841 | 2,050 | relay-59, relay-110, relay-116 |
| relay: exit | 128 | 792 | 876 | 2,903 | relay-59, relay-110, relay-116 |
| storage: decodable | 200 | 867 | 899 | 1,026 | storage-112, storage-9, storage-41 |
| producer: receipt | 1 | 1,254 | 1,254 | 1,254 |  |
| relay: certified | 128 | 1,284 | 1,316 | 1,694 | relay-59, relay-116, relay-94 |
| relay: middle | 128 | 1,444 | 1,523 | 2,861 | relay-59, relay-110, relay-116 |
| relay: entry | 127 | 1,653 | 1,701 | 1,819 | relay-59, relay-110, relay-116 |
| light: verdict | 100,000 | 2,157 | 2,406 | 6,227 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 1.08 | 6% | 7% | 0% | 3% | 84% |  | 0.1, 40.8 | 2,750 |
| storage machines (200) | 1.03 | 14% | 38% | 0% | 7% | 41% | 13% on node52 | 40.1, 66.0 | 4,929 |
| relay machines (128) | 1.91 | 15% | 32% | 0% | 10% | 43% | 11% on node261 | 86.9, 72.5 | 9,129 |
| light machines (60) | 4.05 | 41% | 9% | 0% | 5% | 45% | 11% on node354 | 52.2, 0.3 | 5,261 |

### Blocks 37 to 53: peak-with-outage, 31 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 48 | 48 | 48 | producer-0 |
| storage: first row | 150 | 141 | 179 | 219 | storage-112, storage-134, storage-143 |
| relay: first row | 96 | 147 | 186 | 297 | relay-116, relay-86, relay-84 |
| relay: decodable | 96 | 797 | 830 | 1,178 | relay-116, relay-86, relay-9 |
| relay: verified | 96 | 837 | 913 | 1,248 | relay-116, relay-9, relay-47 |
| relay: exit | 96 | 870 | 1,166 | 1,862 | relay-116, relay-34, relay-29 |
| storage: decodable | 150 | 873 | 899 | 955 | storage-50, storage-112, storage-158 |
| producer: receipt | 1 | 1,222 | 1,222 | 1,222 |  |
| relay: certified | 96 | 1,270 | 1,346 | 1,463 | relay-116, relay-9, relay-86 |
| relay: middle | 96 | 1,923 | 2,165 | 2,930 | relay-116, relay-84, relay-2 |
| relay: entry | 95 | 2,548 | 2,784 | 3,433 | relay-116, relay-84, relay-86 |
| light: verdict | 100,000 | 5,647 | 7,345 | 11,787 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 1.08 | 6% | 7% | 0% | 2% | 85% |  | 0.1, 37.5 | 2,547 |
| storage machines (200) | 0.72 | 10% | 26% | 0% | 6% | 58% | 23% on node160 | 30.6, 50.7 | 3,767 |
| relay machines (128) | 1.72 | 16% | 27% | 0% | 8% | 49% | 12% on node318 | 75.3, 65.7 | 8,331 |
| light machines (60) | 3.83 | 37% | 11% | 0% | 4% | 48% | 11% on node354 | 41.0, 0.4 | 5,764 |

Without a fault the typical verdict is at the limit, and the median block's p99 at 1.3 times it. Machines mostly wait for links. The hops of a block take 0.7, 0.4, 0.3 and 0.35 s, and none of them is far from its bytes over 1 Gbit/s plus its delay.

## What stands in the way

- **The first large block after a start** took 2.6 to 3.8 s in five runs, and the one miss was the first run on new machines. In the recovery's run, which starts at 1 block per second, the first blocks took 6.4 s. Its rows are 0.3 to 0.5 s slower than later ones. I did not separate cold memory from cold TCP windows.
- **At twice the rate, one slow machine sets the p99.** One relay of 128 was 11% idle. It verified the second block of the peak 0.3 s after the median, and the sixth 2.7 s after it. Its peers excluded it over 4 s, one by one, and 24,000 circuits were rebuilt.
  The p99 rose to 6.9 s while the median stayed at 2.3 s, and was 2.5 s again for the last blocks of the peak, once that relay had lost its load. A run of 25 s at 32 MiB/s had the same shape, with 5.3 s.
  Weights need a minute, and an exclusion by single peers needs several blocks. The next thing to try is that a relay which falls behind says so itself, at once and to all.
- **In the outage, the links are the limit,** at about 7 s by count. The typical verdict took 4.6 to 6.9 s. The p99 of the first two lost blocks is 3 to 4.5 s above that, and I have not traced which wallets those are.
  The 558 exclusions for overdue replies are the first suspect.
- **40 MiB/s held for 12 s, and at 48 the typical verdict fell behind** by 0.3 s per block, so the overload lowers the throughput to about 33 MiB/s. Relays' links bound it, not forwarders': a relay receives 85 MiB per block, which allows 44 MiB/s. Nothing was missed, and memory stayed below 2 GiB. More wallets were not tried.
- **P3.** With colluding storage nodes, the producer gives the block to one honest relay, over one connection. Two of the three blocks reached it only 5.3 and 7.1 s after their submission, from which the check counts.
  From there half of the wallets had rejected after 2.0 and 3.3 s, and the last after 11.3 and 9.1 s. So the tail misses 10 s even from the moment at which a proof existed. The proof has 206 KB, which is 1.4 s of an entry's link.
  The third block arrived after 1.5 s, and its last rejection took 9.5 s. During it a relay sent 98,000 fraud notices on average, ten per connection, which I cannot explain yet.
- **P1 after a total loss.** The first of 15 blocks was rebuilt after 18 s and the last after 31.9 s, through 1.6 million dials. About 15 s pass whatever the number of blocks, and [the recovery's entry](recovery-at-the-large-load.md) divides them.
  The fourth new block, whose rows left while the rebuilt ones were dispersed, reached only 86 storage nodes before the run ended 12 s later. Buffering rows had cured that in simulation, so there is a second cause, perhaps the forwarders' order by height.

`large-promises-honest-storage` has not run on separate machines.

## Three eighths of the size

75 storage nodes, 48 relays and 38,000 wallets ran 0632512b on 149 machines, some without AVX-512. It has the changes for [rejections](rejections-at-the-large-load.md) and [recovery](recovery-beside-new-blocks.md), except the last two of each,
and the first rule for [draining](draining-slow-relays.md). It lacks [the hold for a failover](failover-first.md). The producer's link was unlimited.

- **P3 held,** with 7.9, 9.1 and 9.5 s. Up to 3.7 s of that passed before the attacker sent the header, which takes longer with more colluders, so the full size may still miss.
- **P1 did not:** 13 of 15 blocks were read within 30 s, and the last after 31.2 s. Dispersal takes 0.85 s per block. All four new blocks were certified, but took up to 11.7 s.
- **`large-load` says little about relays.** From the peak on, two of the 24 wallet hosts had nearly all of the slowest 2% of the verdicts, and the p99 reached 23.8 s. One was 1% idle and lost 55% of its time to the hypervisor.
  Without those two, the seven blocks of the first peak that I examined took 2.5 to 3.9 s, and the outage 11.0 s.
- **The first large blocks** took 4.5 to 5.3 s on all hosts, and up to 7.5 s at 1 block per second, with exclusions for overdue replies. That is now the worst block without a fault, and is not traced.

The full size has not run with these changes.
