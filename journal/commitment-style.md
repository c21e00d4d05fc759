# Commitment style: Merkle roots with fraud proofs

## Problem

Every cell of an 8 MiB block needs a proof within the 4 s interval, a light node has 2 ms and 20 KiB for 32 samples,
and a bad encoding must be excluded or provable.

## Library primitives

Measured first, on a busy 8-core AMD EPYC machine:

| Primitive | Time |
|---|---|
| Leopard extension, k = 256 | 9.9 ms |
| Namespaced Merkle roots of an 8 MiB block's square | 174 ms |
| SHA-256 of 32 MiB in 128 B leaves | 57 ms |
| Interior nodes with gohashtree | 28 ms |
| KZG proofs of one row's 128 cells of 2 KiB | 208 ms |
| KZG verification of 32 cells | 7.9 ms |
| BLS verification | 1.18 ms |

KZG needs no fraud proofs, but 128 rows at 208 ms are 27 s per block, and its samples cost a light node four times
its CPU budget and 64 KiB. `experiments/kzg` has a complete KZG square. Merkle trees need one honest party that checks the whole
encoding. Every signer and every exit does that here, so "available" never waits for a fraud proof. Merkle was chosen.

Hashing dominates the Merkle cost, so three choices differ from Celestia's construction: no namespaces (a block has one
rollup), one leaf hash shared by a cell's row and column trees, and [BLAKE3 across SIMD lanes](square-kernels.md).

## Against Celestia's construction

`go test -C experiments ./celestia -bench . -cpu 1,8 -benchtime 2x -count 2`, five times. Milliseconds per 8 MiB block.
Other processes kept all 8 cores busy, so the 8-thread rows compare the two sides but do not show scaling.

| | Threads | Fastest | Median | Slowest |
|---|---|---|---|---|
| k = 128, 512 B, Leopard, celestiaorg/nmt; roots only | 1 | 122 | 152 | 200 |
| dasnet, every proof node in memory | 1 | 18.9 | 23.3 | 33.8 |
| The same with AVX2 kernels (`GODEBUG=cpu.avx512vl=off`) | 1 | 33.7 | 53.5 | 66.7 |
| dasnet, also serializing all 262,144 samples | 1 | 35.1 | 50.1 | 62.8 |
| k = 128, 512 B, Leopard, celestiaorg/nmt; roots only | 8 | 43.2 | 126 | 151 |
| dasnet, every proof node in memory | 8 | 7.2 | 14.6 | 28.9 |

## What went wrong

- **One kind of fraud proof was not enough.** A line proof needs an opened root or leaf to contradict. A producer can
  commit to a wrong root and withhold the root list. The subtree and square proofs cover part of that. Above 1 MiB an
  unopened wrong root can stay unprovable; nobody honest signs such a block, and its verdict is `unknown`.
- **The line proof has 181 KB, not the estimated 120 KB,** because each cell carries its own path up to the header.
- **More data hid the fraud.** The column check passed all known cells to the erasure decoder, which leaves present cells
  alone. With more than k rows, a valid row that broke only columns was compared with itself, and no proof was found. The
  check now uses exactly k cells. Regression test: `go test ./internal/square -run 'BadEncoding'`.
