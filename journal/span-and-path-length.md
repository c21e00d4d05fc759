# Subscription span and path length

## Problem

A circuit costs public-key operations at the light node and at every relay after the entry. A longer span and a shorter path both
save them, and both may cost anonymity.

## Experiment

`experiments/circuits` builds all four designs. Every request and reply goes through the product's HPKE and symmetric layers, and
the light node checks each sample's bytes. A path of two relays has only the exit's layer. The clock is simulated (25 ms batches, links of 5 to 50 ms),
and the devnet's guesser attacks the resulting logs. A span of 1 also subscribes ahead, so it adds no round trip.

The figures below are from 680bb75, with 32 circuits per node. The program now builds 8, whose seeds last four heights at any span.

```sh
cd experiments
go run ./circuits -span 32 -path 3                                          # linkability
GOMAXPROCS=1 go run ./circuits -span 32 -path 3 -light 16 -blocks 8 -churn 0   # cost
```

Cost of the cryptography per light node and block: the median and range of three alternating runs on one core of a busy machine.
The last column is the sum of the medians for 50,000 light nodes; 32 cores have 128 core-seconds per block.

| Span | Path | Light node | Relays | Request bytes | Reply bytes between relays | Core-seconds |
|---|---|---|---|---|---|---|
| **32** | **3** | 266 us (260 to 301) | 228 us (228 to 257) | 189 | 35,904 | 25 |
| 32 | 2 | 153 us (151 to 164) | 131 us (126 to 141) | 98 | 17,920 | 14 |
| 1 | 3 | 5,393 us (4,995 to 6,917) | 4,595 us (4,263 to 5,875) | 6,048 | 35,904 | 499 |
| 1 | 2 | 3,506 us (2,714 to 3,790) | 3,036 us (2,342 to 3,251) | 3,136 | 17,920 | 327 |

Success at naming the asker, with 20 relays, 500 light nodes, 32 blocks and 10% churn; at least 400,000 trials each. Chance is 0.21%.

| Span | Path | 1 relay | 2 relays | 4 relays | 7 relays | 1 relay, pairs of cells that it served |
|---|---|---|---|---|---|---|
| **32** | **3** | 0.21% | 0.50% | 1.44% | 4.76% | 66.2% |
| 32 | 2 | 0.20% | 0.72% | 3.37% | 11.38% | 69.5% |
| 1 | 3 | 0.20% | 0.25% | 0.65% | 3.48% | 50.4% |
| 1 | 2 | 0.21% | 0.74% | 3.36% | 11.19% | 67.7% |

## Result

Span 32 with three relays stays.

- The third relay nearly doubles the cost, and divides a large coalition's success by 2.4. Two relays give exactly f^2 at either span.
  They also tell the exit which entry a circuit came from, which links pairs.
- A span of 1 is the most anonymous, within 0.5 points of the whole-path rate (0, 0.35% and 3.07%). Its batches are 32 times as
  large, and a join exposes one or two blocks, not half a span. But it costs 20 times as much, and misses both the 2 ms of CPU and the
  1 KiB of upload that a light node has per block.
- The span's penalty is mostly the small batch, 25 circuits per middle here. The reference load has 780, so this experiment overstates it.
- Against one relay, all four are at chance.
- For circuits of joining nodes the third relay gains nothing: 10.7% against 11.1% with 7 relays. Timing replaces the middle.
