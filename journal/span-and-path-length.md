# Subscription span and path length

## Problem

A circuit costs public-key operations at the light node and at every relay after the entry. A longer span and a shorter path both
save them, and both may cost anonymity.

## Experiment

`experiments/circuits` builds all four designs. Every request and reply goes through the product's HPKE and symmetric layers, and
the light node checks each sample's bytes. A path of two relays has only the exit's layer. The clock is simulated (25 ms batches, links of 5 to 50 ms),
and the devnet's guesser attacks the resulting logs. A span of 1 also subscribes ahead, so it adds no round trip.

```sh
cd experiments
go run ./circuits -span 32 -path 3                                          # linkability
GOMAXPROCS=1 go run ./circuits -span 32 -path 3 -light 16 -blocks 8 -churn 0   # cost
```

Cost of the cryptography per light node and block: the median and range of three alternating runs on one core of a busy machine.
The last column is the sum of the medians for 50,000 light nodes; 32 cores have 128 core-seconds per block.

| Span | Path | Light node | Relays | Request bytes | Reply bytes between relays | Core-seconds |
|---|---|---|---|---|---|---|
| **32** | **3** | 215 us (204 to 288) | 187 us (180 to 246) | 189 | 35,904 | 20 |
| 32 | 2 | 110 us (110 to 151) | 96 us (92 to 133) | 98 | 17,920 | 10 |
| 1 | 3 | 5,697 us (5,030 to 6,847) | 4,828 us (4,253 to 5,756) | 6,048 | 35,904 | 526 |
| 1 | 2 | 3,572 us (2,551 to 3,825) | 2,992 us (2,230 to 3,221) | 3,136 | 17,920 | 328 |

Success at naming the asker, with 20 relays, 500 light nodes, 32 blocks and 10% churn; at least 400,000 trials each. Chance is 0.21%.

| Span | Path | 1 relay | 2 relays | 4 relays | 7 relays | 1 relay, pairs of cells that it served |
|---|---|---|---|---|---|---|
| **32** | **3** | 0.21% | 0.50% | 1.44% | 4.76% | 66.2% |
| 32 | 2 | 0.20% | 0.72% | 3.37% | 11.38% | 69.5% |
| 1 | 3 | 0.20% | 0.25% | 0.65% | 3.48% | 50.4% |
| 1 | 2 | 0.21% | 0.74% | 3.36% | 11.19% | 67.7% |

## Result

Span 32 with three relays stays.

- The third relay doubles the cost, and divides a large coalition's success by 2.4. Two relays give exactly f^2 at either span.
  They also tell the exit which entry a circuit came from, which links pairs.
- A span of 1 is the most anonymous, within 0.5 points of the whole-path rate (0, 0.35% and 3.07%). Its batches are 32 times as
  large, and a join exposes one or two blocks, not half a span. But it costs 26 times as much, and misses both the 2 ms of CPU and the
  1 KiB of upload that a light node has per block.
- The span's penalty is mostly the small batch, 25 circuits per middle here. The reference load has 780, so this experiment overstates it.
- Against one relay, all four are at chance.
- For circuits of joining nodes the third relay gains nothing: 10.7% against 11.1% with 7 relays. Timing replaces the middle.
