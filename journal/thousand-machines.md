# 192 relays, and 1,000 machines

## The questions

[64 one-core relays](sixty-four-relays.md) carry the reference load, but the figures for 192 relays are estimates from a run with a third of the wallets.
A relay then has three times the peers, so its frames are a ninth of the size and packets matter more than bytes.

1. **With 192 one-core relays, which rows of the target table are missed, and where does their time go?** The smallest cluster that answers it has 328 machines:
   the producer and the relays on one core each, and the storage nodes and the light nodes on 134 machines with four cores.
2. **After the worst gaps are fixed, do P1 to P5 hold on 1,000 one-core machines at 4 s, with no block missed?** Only that layout gives every storage node a core
   and a disk of its own, which a power loss needs.

## Predictions

| Worst block's p99 | Target | Prediction, before any fix |
|---|---|---|
| No fault; the first block | 1.4; 2 s | 1.4; 1.8 s |
| A third of the storage nodes killed | 1.8 s | 1.4 s |
| Then five blocks at once | 6 s | 5.5 s |
| Then a third of the relays killed | 4 s | 4.5 s |
| A third of all servers partitioned | 6 s | 8 s |
| Every wallet replaced within 2 minutes | 2.5 s | 2.2 s |
| Last rejection with colluders and silent entries | 7 s | 5.5 s |
| An honest block after an attack | 3 s | 7 s |
| Rebuild from wallets; the next block | 20; 10 s | 12; 4 s |
| One relay's success at naming the asker | 1.25 x chance | 1.0 x |

## The first run: 192 relays on 328 machines

One run of each scenario at 5eda08e. No block was missed, and P1 to P5 held.

| Worst block's p99 | Limit | Target | Predicted | Measured |
|---|---|---|---|---|
| The first block | 0.7 s | 2 s | 1.8 s | 1.8 s; 1.9 and 2.7 s in other scenarios |
| No fault | 0.7 s | 1.4 s | 1.4 s | **2.4 s**; the other nine blocks 1.3 to 1.45 s |
| A third of the storage nodes killed | | 1.8 s | 1.4 s | 1.6 s |
| Then five blocks at once | 2.2 s | 6 s | 5.5 s | **6.9 s** |
| Then a third of the relays killed | | 4 s | 4.5 s | 3.5 s |
| A third of all servers partitioned; the fourth block | | 6; 2 s | 8 s | **13.9; 2.5 s** |
| Every wallet replaced within 2 minutes | | 2.5 s | 2.2 s | **3.1 s** |
| Last rejection with colluders and silent entries | | 7 s | 5.5 s | 5.4 s |
| An honest block after an attack | | 3 s | 7 s | **6.5 s** |
| One relay's success at naming the asker | | 1.25 x | 1.0 x | 1.04 x (0.98 to 1.11); 50.06% on pairs |

### Blocks 4 to 13: honest, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 69 | 69 | 69 | producer-0 |
| relay: first row | 192 | 79 | 83 | 166 | relay-124, relay-168, relay-42 |
| storage: first row | 200 | 101 | 119 | 165 | storage-7, storage-45, storage-47 |
| relay: decodable | 192 | 234 | 253 | 595 | relay-124, relay-168, relay-42 |
| relay: verified | 192 | 279 | 407 | 767 | relay-168, relay-124, relay-42 |
| storage: decodable | 200 | 358 | 429 | 714 | storage-127, storage-47, storage-9 |
| relay: exit | 192 | 373 | 496 | 977 | relay-168, relay-42, relay-66 |
| producer: receipt | 1 | 486 | 486 | 486 |  |
| relay: certified | 192 | 490 | 533 | 737 | relay-168, relay-42, relay-81 |
| relay: middle | 192 | 815 | 870 | 997 | relay-124, relay-137, relay-24 |
| relay: entry | 191 | 856 | 897 | 1,025 | relay-78, relay-124, relay-137 |
| light: verdict | 50,000 | 1,029 | 1,183 | 1,545 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.15 | 7% | 8% | 0% | 4% | 81% |  | 0.0, 11.2 | 1,045 |
| storage machines (40) | 1.02 | 10% | 15% | 1% | 6% | 68% | 34% on node201 | 51.3, 100.8 | 11,017 |
| relay machines (192) | 0.45 | 17% | 28% | 0% | 9% | 46% | 9% on node126 | 19.5, 14.0 | 4,712 |
| light machines (94) | 1.13 | 22% | 6% | 0% | 4% | 68% | 45% on node322 | 10.1, 0.1 | 2,867 |

### Blocks 17 to 21: burst, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 1,365 | 1,365 | 1,365 | producer-0 |
| storage: first row | 134 | 1,397 | 1,411 | 1,442 | storage-4, storage-64, storage-89 |
| relay: first row | 192 | 1,405 | 1,482 | 1,678 | relay-42, relay-55, relay-66 |
| relay: decodable | 192 | 1,761 | 2,124 | 3,091 | relay-184, relay-42, relay-124 |
| storage: decodable | 134 | 1,865 | 2,049 | 2,276 | storage-7, storage-28, storage-64 |
| relay: verified | 192 | 2,264 | 2,694 | 5,685 | relay-184, relay-124, relay-137 |
| relay: exit | 192 | 2,331 | 2,869 | 6,369 | relay-184, relay-66, relay-137 |
| producer: receipt | 1 | 2,861 | 2,861 | 2,861 |  |
| relay: certified | 192 | 2,870 | 3,000 | 3,326 | relay-184, relay-66, relay-110 |
| relay: middle | 192 | 2,914 | 3,243 | 5,910 | relay-163, relay-24, relay-135 |
| relay: entry | 191 | 3,030 | 3,132 | 6,405 | relay-168, relay-66, relay-158 |
| light: verdict | 50,000 | 4,462 | 6,299 | 7,464 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.41 | 14% | 26% | 0% | 10% | 50% |  | 0.1, 9.6 | 3,367 |
| storage machines (40) | 0.80 | 7% | 13% | 0% | 6% | 73% | 40% on node201 | 28.5, 69.7 | 7,047 |
| relay machines (192) | 0.54 | 20% | 34% | 0% | 12% | 34% | 1% on node186 | 18.0, 14.3 | 4,783 |
| light machines (94) | 1.22 | 23% | 8% | 0% | 6% | 64% | 19% on node326 | 10.2, 0.1 | 2,469 |

What it showed:

- **Five slow machines of 192 were the tail** of every phase, all run long. Half of the exits had sent after 373 ms, and the middles waited for the last until 815 ms.
  In the burst those five verified after 5.7 s, and 90% of the others after 2.7 s. I had assumed that weights would have unloaded them by then.
- **Moving load cost more than it saved.** Each spike without a fault coincided with the exclusion of a trailing relay, whose wallets then requested the block again.
- **A partition took four times as long as a crash of the same relays.** Detection added 4 s, and the tail was a second and a third attempt through relays that were not yet known to be down.
- **A block that only colluders had made honest relays look down,** and 67,000 wallets left their entries.
- **The producer is saturated for the first 3 s of a burst** while a third of the storage nodes is down. The two rounds of a mixed witness quorum are 690 requests per block, about half of its time.

Two mistakes of method: most hosts never ended their first run, because the reader host had reopened its port for the second one (hosts now compare start times), which cost 6 minutes of the cluster.
And one copy of results overlapped blocks 14 to 16 of the partition's scenario. The light nodes' histories of the P5 run were lost, so it says nothing about missed blocks. Its guessers took 4 minutes on 8 cores.

## The second run: 495 machines

Only clusters of up to 500 machines could be had. So the producer, the 200 storage nodes and the 192 relays each had a one-core machine, as planned, and the light nodes had their 606 cores on 101 machines.
Question 2 is thus answered for the servers, but not for 606 separate machines of light nodes.

Build A (149f7a9) has [the changes for slow and silent relays](slow-and-silent-relays.md), [for attacks](attacks-create-no-work.md) and [for costs](cost-of-a-verdict.md), and also epochs.
Build B (527687f) damps the weights, and undoes a backoff that broke P5 in small rosters. Both ran on the same machines. No block was missed in any run.

| Worst block's p99 | Target | First run | A | B |
|---|---|---|---|---|
| The first block | 2 s | 1.8 s | **2.5 s**; 1.6 to 2.9 s in other scenarios | 1.7 s |
| No fault; the median block | 1.4 s | **2.4**; 1.3 s | **2.2**; 1.3 s | **1.6**; 1.3 s |
| 66 storage nodes killed | 1.8 s | 1.6 s | **2.2 s** | **2.7 s** |
| Then five blocks at once | 6 s | **6.9 s** | 5.1 s | **10.6 s** |
| Then a third of the relays killed | 4 s | 3.5 s | **4.6 s** | **5.4 s** |
| The fourth block after that | 2 s | 1.3 s | **2.3 s** | 1.9 s |
| A power loss on 67 storage nodes | 1.8 s | | **2.8 s** | |
| A third of all servers partitioned; the fourth block | 6; 2 s | **13.9; 2.5 s** | 4.9; 1.7 s | |
| Every wallet replaced within 2 minutes | 2.5 s | **3.1 s** | 2.4 s | |
| Last rejection: honest storage nodes; colluders and silent entries | 3; 7 s | 5.4 s with colluders | **3.2**; 5.4 s | |
| An honest block after an attack: honest servers; colluders | 3 s | **6.5 s** with colluders | 1.6; **3.2 s** | |
| Rebuild from wallets; the next block | 20; 10 s | | 12.7; 3.0 s | |
| A wallet's writes and bytes per block | 1.2; 20,480 B | 1.10; 19,980 B | **1.41; 22,480 B** | **1.21; 20,508 B** |
| 64 relays: the first block; no fault; the burst; the kill | 3; 3; 15; 15 s | | | **3.2**; 2.8; 10.3; 12.7 s |
| One relay's success at naming the asker; on pairs | 1.25 x; 52% | 1.04 x; 50.06% | | 1.02 x; 50.08% |

In the first run five storage nodes shared four cores, which hid slow machines. That, and not the builds, probably explains why the rows with dead storage nodes got worse.

Where the time goes with build B:

### Blocks 4 to 13: honest, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 77 | 77 | 77 | producer-0 |
| relay: first row | 192 | 90 | 95 | 161 | relay-16, relay-21, relay-26 |
| storage: first row | 200 | 124 | 147 | 236 | storage-17, storage-2, storage-45 |
| relay: decodable | 192 | 217 | 239 | 491 | relay-123, relay-188, relay-79 |
| relay: verified | 192 | 265 | 385 | 672 | relay-123, relay-188, relay-79 |
| relay: exit | 192 | 367 | 481 | 837 | relay-188, relay-123, relay-3 |
| storage: decodable | 200 | 378 | 483 | 793 | storage-17, storage-162, storage-166 |
| producer: receipt | 1 | 546 | 546 | 546 |  |
| relay: certified | 192 | 549 | 571 | 735 | relay-123, relay-145, relay-24 |
| relay: middle | 190 | 640 | 752 | 858 | relay-145, relay-4, relay-6 |
| relay: entry | 189 | 695 | 735 | 857 | relay-39, relay-188, relay-6 |
| light: verdict | 50,000 | 896 | 1,047 | 1,579 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.18 | 7% | 11% | 0% | 4% | 78% |  | 0.0, 11.1 | 1,010 |
| storage machines (200) | 0.31 | 11% | 21% | 0% | 14% | 55% | 19% on node200 | 10.4, 20.3 | 2,155 |
| relay machines (192) | 0.50 | 19% | 31% | 0% | 14% | 37% | 15% on node125 | 19.6, 14.4 | 5,592 |
| light machines (101) | 1.16 | 15% | 4% | 0% | 10% | 71% | 53% on node470 | 9.8, 0.2 | 2,844 |

### Blocks 17 to 21: burst, 8.0 MiB

| Milliseconds from submission, median block | Nodes | Half | 90% | Last | Most often last |
| --- | --- | --- | --- | --- | --- |
| producer: dispersed | 1 | 1,395 | 1,395 | 1,395 | producer-0 |
| relay: first row | 192 | 1,416 | 1,466 | 1,884 | relay-115, relay-103, relay-123 |
| storage: first row | 134 | 1,441 | 1,459 | 3,607 | storage-185, storage-166 |
| relay: decodable | 192 | 1,665 | 1,773 | 3,342 | relay-123, relay-115 |
| relay: verified | 192 | 1,845 | 2,413 | 4,180 | relay-123, relay-69, relay-115 |
| storage: decodable | 134 | 1,928 | 2,068 | 6,920 | storage-166, storage-185 |
| relay: exit | 192 | 1,990 | 2,670 | 4,439 | relay-123, relay-69, relay-115 |
| relay: middle | 188 | 2,604 | 2,802 | 3,492 | relay-91, relay-149, relay-107 |
| producer: receipt | 1 | 8,487 | 8,487 | 8,487 |  |
| relay: certified | 192 | 8,492 | 8,504 | 8,646 | relay-91, relay-89, relay-90 |
| relay: entry | 1 | 8,502 | 8,502 | 8,502 | relay-178, relay-96, relay-123 |
| light: verdict | 50,000 | 8,611 | 8,728 | 9,209 |  |

| Until 90% of the verdicts | Cores used per host | Busy | Sending | Disk | Hypervisor | Waiting | Least waiting | Interface per block: MiB in, out | Packets |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| producer machines (1) | 0.34 | 12% | 22% | 0% | 7% | 58% |  | 0.1, 9.9 | 4,085 |
| storage machines (134) | 0.26 | 8% | 18% | 0% | 10% | 64% | 2% on node384 | 8.8, 21.2 | 2,549 |
| relay machines (192) | 0.41 | 14% | 27% | 0% | 12% | 46% | 12% on node93 | 17.8, 14.5 | 5,366 |
| light machines (101) | 0.77 | 9% | 3% | 0% | 6% | 81% | 54% on node420 | 10.2, 0.1 | 2,745 |

The limit without a fault is 0.7 s. The typical verdict takes 1.3 times that, the median block's p99 1.8 times, and the worst block's 2.3 times.

## What stands in the way

- **With a third of the storage nodes down, the slowest survivors set the time of every block.** A certificate needs 133 of the 134. Two machines were 2% idle in B's burst, and decoded its last block after 7 and 12.6 s, against 2.6 s for the median node.
  Relays had sent all samples after 4.6 s, and then waited 5 s for the certificate. The first block was decodable everywhere after 0.9 s and certified after 6.5 s, so on those nodes its vote or its witness reply queued behind the rows of four later blocks.
  In A only one machine was that slow, which the quorum tolerates. A forwarder sends 21 MiB per block and receives 9, however slow it is. Two things to try: forwarding shares by each node's speed, as relays have weights, and finishing the lowest height first.
  I did not just skip the one non-signer as a forwarder, because that helps with exactly 66 dead nodes and not with 67.
- **The kill of the relays inherits that.** In B the certificate of that block took 2.3 s. A mixed witness quorum then needs all 128 remaining relays, twice.
- **Without slow storage nodes, the producer bounds a burst** (A): the last receipt came after 3.4 s. Mixed witness quorums raise its packets from 1,000 to 3,300 per block. One round could serve all blocks in flight.
  Waiting for a peer's earlier reply would batch by itself, but adds round trips across continents. A single round with a lease was rejected, because it rests on clocks.
- **Without a fault, the worst block is one in which some machine stalls.** In A's block 13 one relay verified after 1.6 s, against 0.2 s for the median. Weights follow lasting slowness, and every wallet still needs all of its 17 relays.
- **Draining is too eager.** B moved 73,000 of 400,000 circuits in ten blocks without a fault, for a median that is 0.13 s better than in the first run. That is the excess in writes and bytes.
  With 64 relays it gains nothing: against [three earlier runs](sixty-four-relays.md), writes rose from 1.12 to 1.44, a relay's packets from 7,616 to 9,425, and the kill from at most 10.5 to 12.7 s. The reader host ran the guessers meanwhile.
- **A few wallets stay behind a partition until it heals,** fewer than 1%, and took 28 s. The cause is not traced.

## The large load, first attempt

`benchmarks/large-load` has its rate, regions and links with a small roster. In one run with 16 storage nodes and 16 relays, the p99 was 2.0 s at 16 MiB/s. The machine was saturated by other work from the joins on,
so the 26 s of the peak mean little. Relays reached 2.4 GiB in that backlog, of which the link emulation holds a part. No block was missed.
