# Relays at the large load: oldest first, and no wait that rests on one link

## Problem

A quarter and a half of the large load ran on separate machines, with the same bytes per node, three sites and links of 1 Gbit/s. The worst block's p99 in seconds:

| Build | No fault | 1 block per second | A quarter silent in that burst |
|---|---|---|---|
| Target | 3.5 | 3.5 | 8 |
| 1. Before | 2.5 to 3.6 | 6.8 | Collapse: 75% of the light nodes missed blocks |
| 2. The window, stall margins and the cache's eviction; the transport's pacer | 2.2 to 2.7 | 3.0 to 5.0 | 33.8; median 9 |
| 3. Recent heights, ranks, credit, links as load; half size | 2.2 to 2.6 | 2.6 to 3.7 | 29; the blocks of the fault 13, median 8 |
| 4. The sum over all links, the peak load, the pacer's recovery; noisy hosts | 2.1 to 2.7 | 3.1 to 5.4 | 11.6; median 6 to 7.6 |

The limit: a relay sends and receives about 80 MB per block, and 100 MB without a quarter of the relays. At one block per second its link is then 85% full. The blocks that pass
during the detection must be sent again for 58% of the circuits, so with perfect order every block is about 4 s late, or 7 s in all.

Each build had several changes, so the machines do not separate them. Figures marked "model" are from `TestModelOfSeparateMachines`, which now has links, regions and losses:

```sh
go test ./internal/node/relay -run Model -v -model.large -model.cost 0.5 -model.relays 32 -model.light 800 -model.script 2,1s,5,partition,9,2s,3
```

## What each run showed

**The window was a cycle.** A block left it once middles had delivered it, middles held replies until the exits had pushed, and exits waited for the window. That limited exits to one large block per second.
The full cache also evicted new blocks before their certificate. Exits then disagreed on the next block, and each block waited 8 s for the hold's timeout.
A block now leaves with half of the exits' pushes, so only an exit that is ahead waits.

**One link is no evidence.** With 37% retransmissions, single links stalled for seconds, and each stall ended 700 circuits: 28,000 in a burst without a fault. Waiting is as fast as replacing at these round trips.
A timeout that rests on one link now includes 8 of its round trips. Speed comes from agreement instead: relays report a suspect after 1.8 s, and over a third suffice. Run 2 found the silent quarter after 1.8 to 2.3 s.

**Eight heights are seven seconds.** The lost blocks became catch-up work, at light nodes and at relays, before they had been requested again. That was the 33.8 s.
A larger constant would make every returning light node's backlog urgent, so only heights that were the head within 16 s are added.

**A failover's replies had no clock.** Seven heights left at once, behind newer blocks, and overflowed the send queues. Links now send by height, and the exit computes replies only when the preceding ones have left.
In the model the order alone lowered the p99 from 11.4 to 9.7 s. It showed no gain until I scaled the transport's writes like the blocks, because one write held the whole backlog.

**The median hides the backlog.** In run 3 it gathered on a minority of links. The send queues filled, the transport closed about 40 working links per second, and their circuits were requested again.
The exit now also waits for the sum over all links. My first version of that let one relay stop every exit by not reading, so each link counts only up to a share that a third cannot add up to the limit.
In the same run the pacer stayed at 80 to 88 MB/s for 25 s, below the 100 that the burst needs. No order can repair that.

**Only one waiting block counted against the credit,** because the others had returned their squares. At 40 MiB/s the producer therefore never waited.

**Full links were slack.** The load meter saw idle cores, so relays excluded a slightly slower peer into links that were 65% full. Queued links now count as load.

**A failover is load before it is measured.** In run 4, a few relays excluded seven healthy peers 3 to 6 s after the fault, at a measured load of 40 to 49. That probably made the first lost block take 11.6 s, against a median of 6.
Each failed peer now raises the peak load at once. No run on separate machines has that change.

## Draining is deleted

It moved 73,000 of 400,000 circuits in ten blocks without a fault. On separate machines it gained nothing at the worst block's p99 (1.3 to 1.45 s without, 1.1 to 1.6 with), and the kill of a third took 4.6 s instead of 3.5.
It also let an entry learn a circuit's exit by hinting a low weight. Weights again fall gradually, for a lag of 700 ms in consecutive blocks, and circuits follow at their renewal. Commit 52ce7159 has the deleted design.

The model disagrees, because its machines keep their speeds, and real ones do not:

| Model, worst p99 of a burst in s | With draining | Without |
|---|---|---|
| 64 one-core relays | 8.7 | 12 to 15 |
| 32, the slowest of them saturated | 21 | 45 to 50 |

So a network with permanently slow relays and no slack pays for the simpler rule. Side by side on a busy host, `scarce-relays-burst` missed blocks with both rules, and only draining recovered before the end. Without draining, the 32 relays also collapsed before the burst in four of six runs: the load fell between two blocks,
just when the slow relays were furthest behind, and they were excluded. Lags now follow the load's recent peak, and that did not recur in two runs.

## Light nodes behind a partition

Of 50,000 nodes, 100 took over 9 s, 30 over 17 s and 10 over 24 s. That geometric tail is the 1.2% whose four monitors were cut off with their entry. Each found a working standby only by its keepalives, 4.5 s apart.
The next keepalive now leaves after 1 s in which no relay is heard, and the later ones wait as much longer. Polling all standbys at once would raise the rate in every stall.

## What failed

- **No window, or one that waits for the second hop.** In the model all three were within the noise for one-core relays. With a failover, the old clock was better (9.3 against 13 s), because it held new blocks back by accident. Ranks do that on purpose.
- **A weight that falls by 11% per tick.** The saturated model recovered about 5 s sooner and its worst block stayed at 45 s. It dismissed 85% of a straggler's subscribers within 30 s.
- **Probing a peer as soon as half of the others had been heard 600 ms later.** After a pause, that is true for whoever writes a moment later.
- **Checking at once hints that list over half of the relays as down.** Colluders send exactly those, so it would restore the moves that the lazy check prevents.
- **My guess that busy cores delayed the failover in run 2.** Relays were prompt. The light nodes' machines were saturated, and a late node adds four times its lateness to its timeouts.

## What stands in the way

- **The outage takes 11.6 s,** and 9.7 in the model. It leaves 15% of the link for catching up. In run 4 the last exit trailed by 4 to 6.5 s for ten blocks, while the median one was on time.
- **The load misses full links.** It stayed below 50 while they carried over 100 MB/s, because the median link's queue was often empty. The pacer's wait would be a better signal.
- **A verdict waits for the slowest of 17 relays.** One that trails without slack sheds subscribers over a minute, and circuits over 32 blocks.
- **A middle cannot refuse replies.** If its own link is slower than the others', its queue grows until frames are dropped. Not reading instead could deadlock, because both hops share a link.

## The cost without draining, on a quieter machine

Side by side on a machine that was 75% idle, `scarce-relays-burst` took 13.0 s at 52ce7159 and 17.8 s at c86809ba, and neither missed a block. `scarce-relays` took 14.1 and 20.3 s, in consecutive runs.
One more run of the burst at c86809ba, beside two other benchmarks, collapsed from the block before the burst and missed blocks. So the simpler rule is a regression for relays that stay slow.
