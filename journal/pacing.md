# One pacer for the bulk writes of a process

## Problem

The first run of the large load on separate machines (a quarter of the roster, the same bytes per node, three sites, 1 Gbit/s) left the CPUs idle and missed its targets.
A storage node's interface sent 97 MiB per block where its process sent 61, and `ss` showed that 37% of the bytes on every server link were retransmissions.

Each connection is idle between blocks and carries little, so BBR never leaves its startup phase. Eighty of them put 64 MiB at once into a
bottleneck that is not the local interface, and that queues 70 to 100 ms. No connection can see that, and the losses also hit votes and samples.
The emulated links of the devnet have neither a queue limit nor congestion control, so no earlier run showed it.

| Worst block's p99, on those machines | No fault | Twice the rate for 16 s |
|---|---|---|
| No pacing, BBR | 2.5 to 3.6 s | 6.8 s |
| No pacing, CUBIC | 5 to 7 s | collapse |
| A token bucket of 960 Mbit/s in each machine's kernel, and nothing else changed | 2.0 to 2.4 s | 2.6 to 3.7 s |
| The pacer, with [the changes to forwarding](forwarding.md), on machines that verify 70 ms slower | 2.2 to 2.7 s; the first three blocks 3.8, 3.4 and 2.9 s | 3.0 to 5.0 s |

The third row is the gain of pacing by itself. In the last row the pacer settled at 116 MB/s, and the interface sent 2% more than the process.

## Options

| Option | Result |
|---|---|
| A rate in the configuration | Exact from the first block, but the default would be wrong for everybody who has another link. Not built |
| A limit on the unacknowledged bytes of all links | It must exceed rate times round trip, 14 to 30 MB, and that arrives as one burst at a queue of 10 MB. Built for another purpose ([forwarding.md](forwarding.md)) |
| A rate from queueing delay, measured by the application | It needs each link's base round trip, and busy CPUs at either end look like a queue. It would throttle overloaded machines on lossless networks. Not built |
| A rate from the kernel's loss counters (chosen) | It does nothing on a network without losses. It is blind to a deep queue, and exists only on Linux |

Above 1% of loss the controller falls to 0.85 of the last rate without losses, and then increases slowly. Its model (`pacer_test.go`) has a queue of 80 ms, and bursts of 64 MiB:

| | Until a burst is acknowledged | Packets dropped |
|---|---|---|
| The limit: 537 ms and the longest round trip | 777 ms | |
| Unpaced | 952 ms | 63% |
| Paced, mean of 40 bursts | 789 to 795 ms | 0.1 to 0.2% |

## What failed

- **Beginning without a limit.** The first two large blocks lost 0.5 s each, and the delivery rate of a short burst, which the differing round trips
  spread out, gave a first rate of only 0.75 of the link. With mostly far peers the pacer now begins at 1 Gbit/s. On a wide-area link of
  10 Gbit/s the first nine large blocks are therefore slower than they could be, though no slower than the design's.
- **Accelerating the increase after a first loss** overshot by 30%, and lost 1.5% in one run of the model in three. It accelerates only before any loss.
- **Decreasing from the rate that lost packets** can leave it too high after a large increase. The controller first undoes that increase.
- **Treating every loss as the uplink's.** When a quarter of 64 relays went silent, the others' downlinks overflowed, and they then sent only 80 to 88 MB/s for 25 s while they needed 100. That matches the pacer's floor, though its rate was not recorded.
  Light losses now leave a rate that the uplink has carried, and the rate returns to it within seconds after brief heavy ones. That has tests, and was not measured on separate machines.
- **A threshold of 2%** left three bursts in a row with losses, each 230 ms late.
- **Reserving one write at a time.** A row of 128 KiB exceeded the write by its header, and that rest would have waited for the turns of all other links. A link reserves whole frames, and a write holds 160 KiB.

## Malicious peers

A peer can feign losses on its own links. Until more than a third of the links of one role have lost packets in the same second, that neither starts a limit nor lowers one below 1 Gbit/s.
After such a congestion, the members can hold the rate at three quarters of the highest delivery rate, but no lower.

## What remains

- With the first rate of 1 Gbit/s, the second large block of a run reached its servers 0.63 s after it left the producer, instead of 1.05 s. The first still took 1.06 s, against 0.6 s later.
  Cold memory and cold connections are the likely causes, and were not separated. Those runs had different rosters, of 82 and 164 servers.
- The counters of light nodes' connections are not read, because phones lose packets for other reasons. Their writes are paced at the rate that the server links gave.
- A loss at the receiver's link slows the sender's writes to all peers.
- Reservations are served in order, and links take turns. The 780 writes to a relay's wallets therefore go before most frames of later blocks, but nothing orders the frames by height.
