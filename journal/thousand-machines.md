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
