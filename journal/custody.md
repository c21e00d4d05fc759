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
along diagonals makes every 16 nodes a perfect matching, which gives the tighter bound of the [proof](../docs/custody.md).

The search (`go run -C experiments ./custodysearch -first 24 -last 24 -steps 2000`) repairs counterexamples until an exact check
finds none. It saves a quarter to a half on small rosters. But its table would be part of the protocol, its only proof is by machine, and it gains
nothing at 200 nodes. The closed forms are ten lines with a short proof.

The search's exact checker remains as the test. Run for each `n` separately, the package's tests took 21 s. Pair layouts are prefixes of
one another, so one stronger claim covers a range of `n`, and the check takes 3 s.
