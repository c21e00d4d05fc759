# Custody layout

## Problem

Any `n - 2 * ceil(n/3)` of `n` storage nodes must hold 16 of the 32 shards, in the worst case, for every `n` from 6 to 1,000.
Each shard per node costs 0.5 MiB of disk and fsync per 8 MiB block. One shard per node never works: the 15 most common shards
cover at least 47% of the nodes, and the group is a third.

## Options

Shards per node:

| `n` | 12 | 24 | 48 | 96 | 200 | 300 |
|---|---|---|---|---|---|---|
| Pairs where a coarse bound proves them, otherwise half of all shards | 16 | 16 | 16 | 16 | 2 | 16 |
| Closed forms: intervals, then pairs of runs (chosen) | 8 | 7 | 4 | 4 | 2 | 2 |
| A table found by local search | 6 | 4 | 3 | 2 | | |

The first version counted every started group of 256 pairs as complete, so 300 nodes stored eight times as much as 200. Assigning pairs
along diagonals makes every 16 nodes a perfect matching, which gives the tighter bound of the [proof](#proof).

The search (`go run -C experiments ./custodysearch -first 24 -last 24 -steps 2000`) repairs counterexamples until an exact check
finds none. It saves a quarter to a half on small rosters. But its table would be part of the protocol, its only proof is by machine, and it gains
nothing at 200 nodes. The closed forms are ten lines with a short proof.

The search's exact checker remains as the test. Run for each `n` separately, the package's tests took 21 s. Pair layouts are prefixes of
one another, so one stronger claim covers a range of `n`, and the check takes 3 s.

## Proof

Let `g = n - 2 * ceil(n/3)`. The claim is that any `g` storage nodes together hold at least 16 distinct shards.
Equivalently, a set `T` of 15 shards *contains* (has all the shards of) fewer than `g` nodes. Independently of the
proof below, `go test ./internal/protocol/custody` checks this for every `n` by an exhaustive branch-and-bound search over `T`.

### Intervals

Node `i` holds `s = 16 - floor(32 * (g - 1) / n)` consecutive shards from `floor(32 * i / n)`, modulo 32.

Take any `g` nodes. Unless their union is all 32 shards, it consists of separate arcs. The starts of `j` nodes in one arc
span at least `floor(32 * (j - 1) / n)`, so that arc has at least `A(j) = s + floor(32 * (j - 1) / n)` shards.
`A(a + b) <= A(a) + A(b)` holds whenever `s >= ceil(32/n) + 1`. That is so for `n` = 6, where `s` = 11, and for
`n >= 7`, where `g <= n/3` gives `s >= 6`. Summing over the arcs, the union has at least `A(g) = 16` shards.

### Pairs of runs

Split shards 0 to 15, and shards 16 to 31, into `m = 16/w` runs of `w` shards each. Node `i` holds run `i mod m` of the
lower half and run `(i + floor(i/m)) mod m` of the upper half.

If `T` includes `a` whole lower runs and `b` whole upper runs, then `a + b <= floor(15/w)`. Therefore:

- Each aligned group of `m * m` nodes has every pair of runs once, and `T` contains `a * b` of them:
  at most `P` = 56 for `w` = 1, and `P` = 12 for `w` = 2.
- Each aligned group of `m` nodes has every run once, and `T` contains at most `min(a, b)` of them:
  at most `Q` = 7 for `w` = 1, and `Q` = 3 for `w` = 2.

With `n = q * m * m + t` and `t < m * m`, `T` contains at most `B = q * P + min(P, Q * ceil(t/m))` nodes.
Also `g >= (n - 4)/3`.

| `w` | `n` | `B` at most | `g` at least |
|---|---|---|---|
| 2 | 41 to 63 | 12 | 13 |
| 2 | 64 to 76 | 18 | 20 |
| 2 | 77 to 127 | 24 | 25 |
| 2 | 128 to 172 | 36 | 42 |
| 1 | 173 to 255 | 56 | 57 |
| 1 | 256 to 304 | 77 | 84 |
| 1 | 305 to 352 | 98 | 101 |
| 1 | 353 to 511 | 112 | 117 |
| 1 | 512 to 767 | 168 | 170 |
| 1 | 768 to 1,000 | 224 | 255 |

In every row `B < g`. For 200 nodes `g` is 66, and any 57 already suffice.
