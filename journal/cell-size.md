# Cell size: 128 B against 512 B

## Problem

Larger cells mean fewer hashes and shorter paths, but larger samples. A light node may download 20 KiB and hold 4 KiB per block, and
the cells held by the 35,000 nodes that survive churn must rebuild the block.

## Measurements

`go run -C experiments ./cellsize` runs the real encoder and decoder with both geometries on an 8 MiB block. Times are the fastest of 21 runs
on one core of a busy AMD EPYC machine.

| | 512 x 512 cells of 128 B | 256 x 256 cells of 512 B |
|---|---|---|
| 32 samples | 17,408 B | 27,648 B |
| Cells retained in 4 KiB | 7 | 4 |
| Light nodes needed to rebuild, three seeds | 22,100 to 22,200 | 9,100 |
| Extend and commit | 23.9 ms | 10.5 ms |
| Decode and verify | 28.2 ms | 13.9 ms |
| Verify 32 samples | 9.6 us | 6.0 us |

The load varied during the run and overstates the difference in CPU: the 128 B benchmarks reached 15.7 ms, 16.6 ms and 5.4 us in the
preceding minute.

## Decision

128 B. Cells of 512 B are better for servers and for recovery, but exceed the download limit by 35%, and every phone pays that on every block.
The price is the recovery margin: 35,000 light nodes are 1.6 times what is needed, not 3.8 times. Below about 22,200 reachable light
nodes, an 8 MiB block cannot be rebuilt from light nodes alone.

For other block lengths the [geometry](../docs/formats/square.md) follows the same reasoning: the largest cells whose samples fit the limit.
