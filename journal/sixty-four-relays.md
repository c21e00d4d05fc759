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
