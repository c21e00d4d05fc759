# A fair KZG square

## Problem

The first comparison used a one-dimensional KZG library with fixed 2 KiB cells, called once per row. It used none of the structure of a
square, so it could not show that KZG loses. The question was whether a tuned two-dimensional square fits 8 MiB in 4 s.

All times are CPU time on a shared 8-core AMD EPYC, where one scalar multiplication in G1 takes 0.10 ms.
`go test ./kzg -run '^$' -bench ProverStep -cpu 1` in `experiments/` gives the steps.

## Layout

A cell holds the coefficients of the row polynomial's remainder modulo X^L - w^j, not its values on a coset. The verifier then needs no
interpolation, rows and columns share one erasure decoder, and the extended row already is the transformed vector that FK20 multiplies.
The row's commitment is entry 0 of the same Toeplitz product, so it costs nothing extra.

## Prover

| Measured step | 128 B, K = 256 | 512 B, K = 128 | 2 KiB, K = 64 |
|---|---|---|---|
| One proof by polynomial division | 23 ms | 41 ms | 69 ms |
| One cell's product, general multi-scalar multiplication | 0.70 ms | 1.14 ms | 2.69 ms |
| One cell's product, fixed-base table | 0.18 ms | 0.40 ms | 1.33 ms |
| One row's Toeplitz product, with tables | 328 ms | 225 ms | 261 ms |
| One row's proofs from that product | 203 ms | 85 ms | 34 ms |
| Homomorphic extension of one column of K points | 217 ms | 87 ms | 34 ms |
| Reed-Solomon extension of the block | 1.0 s | 0.55 s | 0.46 s |

| Whole block, extrapolated from the steps | 128 B | 512 B | 2 KiB |
|---|---|---|---|
| Division for each cell | 6,000 s | 2,700 s | 1,100 s |
| FK20 on all 2K rows | 409 s | 129 s | 60 s |
| Plus fixed-base tables (48 to 192 MiB) | 273 s | 80 s | 38 s |
| Plus homomorphic extension of the parity rows | 244 s | 62 s | 24 s |
| The last design, measured whole | 185 s | 73 s | 26 s |

What remains is about 4K²(log₂K - 1) scalar multiplications in Fourier transforms over G1, and 524,288 fixed-base products. Larger cells
shrink only the first term: the second is 11 s at 2 KiB. Extending the K Toeplitz entries of each row, and not its 2K proofs, halves
the number of columns but adds a transform for each parity row, so the two orders cost the same.

## Verifier

Thirty-two samples share one two-pair pairing check. Point decompression and subgroup checks dominate large batches. Batching the
subgroup checks, by itself, at 2 KiB:

| | Separate | Batched |
|---|---|---|
| Consistency of 128 commitments | 16.7 ms | 12.1 ms |
| All 16,384 proofs | 1,862 ms | 1,024 ms |
| Rebuild from 47% of the cells | 1,272 ms | 889 ms |

These used 4 threads. The run below used 8 on a busier machine, and is 15% to 42% slower on the same rows.

## CPU time per block

```sh
cd experiments && go test ./kzg -run '^$' -bench 'KZG|Merkle' -timeout 30m
```

The table gives `cpu-ms/op`, summed over cores, from one run on a shared 8-core AMD EPYC with AVX-512 (`-cpu 1` for Merkle).

| Step | Merkle, 128 B cells | KZG, 128 B cells | KZG, 512 B cells | KZG, 2 KiB cells |
|---|---|---|---|---|
| Extended square | 512 x 512 | 512 x 512 | 256 x 256 | 128 x 128 |
| Producer: extend, commit, prove every cell | 21 ms | 185 s | 73 s | 26 s |
| Light node: check the shard roots, or the commitments' consistency | 0.001 ms | 33 ms | 30 ms | 17 ms |
| Light node: verify 32 samples | 0.006 ms | 8 ms | 11 ms | 12 ms |
| Storage node: verify the whole block | 21 ms | 41 ms | 73 ms | 120 ms |
| Exit: verify every proof that it serves | included above | 12.6 s | 4.4 s | 1.2 s |
| Recovery: verify 47% of the cells, scattered, and decode | 0.9 to 1.3 s in three runs | 6.7 s | 2.8 s | 1.0 s |
| Prove every cell again after recovery | at most 21 ms | as the producer | as the producer | as the producer |

The column for KZG with 128 B cells is from a separate run on 4 cores.

The KZG square uses FK20, fixed-base tables, homomorphic extension of commitments and proofs, and batched pairing and subgroup checks
on gnark-crypto. It holds 7.75 MiB, since a field element carries 31 bytes. Its curve arithmetic is scalar assembly while the Merkle
square's hashing is vectorized; GPU provers were not measured.

## Bytes per block

| | Merkle, 128 B | KZG, 128 B | KZG, 512 B | KZG, 2 KiB |
|---|---|---|---|---|
| Roots or row commitments with the header | 1,088 | 24,576 | 12,288 | 6,144 |
| One sample with its proof | 544 | 176 | 560 | 2,096 |
| Light node's download, with 32 samples | 18,496 | 30,208 | 30,208 | 73,216 |
| Proofs sent to each exit | 0, recomputed | 12 MiB | 3 MiB | 0.75 MiB |

## Not built

- Sending K of the 2K commitments brings the download at 128 B to 17,920 B, just below Merkle's 18,496 B. The light node would have to
  derive the other K.
- A Merkle tree over the commitments would let a light node fetch only 32 of them, but it could no longer check their consistency,
  which is the reason to use KZG.
- A 176 B sample would let a light node retain more cells in 4 KiB than Merkle's 7, provided that the commitments survive elsewhere.

## Decision

Merkle roots stay. At 2 KiB, proving does fit the interval, on 7 cores, so "KZG is too slow for the producer" was too simple. But that
cell size gives a 73 KB download, and the sizes with a 30 KB download need 18 or 61 cores. At every measured size a light node exceeds its
CPU target more than tenfold.
