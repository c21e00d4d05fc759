# Hashing and erasure kernels

## Problem

All 264 servers decode each 8 MiB block and recompute its roots, on the critical path. With library primitives that is
about 95 ms ([measurements](commitment-style.md)), or 25 core-seconds per block.

Figures below are the fastest of 10 to 20 short runs on one core of a busy AMD EPYC machine, from
`go test ./internal/square/... -run '^$' -bench . -cpu 1`. `GODEBUG=cpu.avx512vl=off` selects AVX2 and `-tags purego` removes our assembly.

## Hashing

A block needs 262,144 leaves of two 64-byte blocks and twice 262,143 interior nodes: 1.05 million BLAKE3 compressions.
SHA-256 adds a padding block to each hash. BLAKE3 needs none, and its key separates leaves from nodes for free.
Its libraries vectorize only within one long input, so `internal/asmgen` generates kernels with one input per lane.
The output is standard keyed BLAKE3, and tests compare it with the library.

| Hash of 64 bytes | ns |
|---|---|
| `crypto/sha256` | 141 |
| lukechampine.com/blake3 | 110 |
| AVX2, 8 lanes | 20.9 |
| AVX-512, 16 lanes | 8.8 |
| AVX-512, two interleaved groups of 16 lanes | 6.3 |

One group has only four independent dependency chains, which leaves the vector units waiting; hence two groups.
A light node verifies its 32 samples one per lane in 5.4 us, against 2.5 us for each separately.
Our own scalar compression function (136 ns) was replaced by a call into the library (168 ns): single hashes are off the
critical path, and 55 lines went away.

## Erasure code

k = 256 needs GF(2^16), for which klauspost/reedsolomon builds 74 MiB of tables. That exceeds a light node's memory
budget when it verifies a fraud proof, and is 19 GiB over 264 processes. The `erasure` package therefore has a
bit-identical additive FFT with less than 400 KiB of tables: radix 8 with GFNI, radix 2 with AVX2, and portable Go.
GF(2^8), and bulk work on other architectures, stay on the library.

The library's FFT verified a block from random rows in 56 ms and from the original rows in 27 ms. The GFNI kernels took 27 and
24 ms (means of one run each, three minutes apart under load). The gain is mostly in erasure decoding, the usual case.

## Result

| 8 MiB block, ms | AVX-512 | AVX2 | `purego` |
|---|---|---|---|
| Verify from 256 random half-rows | 16.6 (median 20.5) | 39.0 (56.0) | 194 (227) |
| Verify from the 256 original half-rows | 13.9 (15.1) | | |
| Extend, with every proof node | 15.7 (20.7) | 33.7 (53.5) | |

Roofline: the compressions alone take 6.6 ms at the in-cache rate. In a profile of verification, hashing is 43%, the
FFT 24%, and the passes that mainly move data (scaling strided rows, copies) 18%. A block now costs 4.4 core-seconds over all servers.

## Memory

Verification keeps only left halves and leaf hashes, 24 MiB. Right halves and interior nodes, another 24 MiB, are computed for
a row when it is first sampled, which storage nodes never do. Released buffers go to a bounded free list, because a
`sync.Pool` is emptied by the collections between blocks. A verification then allocates 0.34 MB.

## Scattered cells

Rebuilding from 120,000 proven cells took 635 ms, much of it rehashing the same upper path nodes. Looking up the parent of two nodes
that are already opened gives 370 ms (three alternating runs; slowest 770 and 423 ms).

## Blocks of 32 MiB

A server took 117 ms for 32 MiB on a busy machine, from the first 256 of a broadcast's 320 rows. Hashing was 28% and the FFT 33%, but 26% was the multiplication that
gathers and scatters the column strips. It read 512 bytes from each row, 128 KiB apart, so every element was a cache miss and another page.

Median CPU time of 21 interleaved runs in one process, in ms:

| Strip | Prefetch | 32 MiB, AVX-512 | 8 MiB | 32 MiB, AVX2 | 8 MiB |
|---|---|---|---|---|---|
| 512 B | No | 117 | 34.2 | 142 | 44.7 |
| 512 B | 8 rows ahead | 102 | 29.5 | 142 | 42.4 |
| 1 KiB | No | 118 | 31.5 | 137 | 44.0 |
| 2 KiB | No | 98 | 29.9 | 131 | 42.3 |
| **2 KiB** | **2 rows ahead** | **90** | **28.3** | **129** | **40.7** |
| 4 KiB | No | 90 | 29.2 | 132 | 41.6 |

Strips of 4 KiB would leave an 8 MiB block only 8 tasks, and overflow smaller L2 caches. Huge pages gave another 8% with the chosen row, in a separate process, which is below
the 20% that [runtime tuning](runtime-tuning.md) must gain. The 2.6 million compressions alone take 16 ms with AVX-512 and 55 ms with AVX2.

Not tried: skipping the transforms of the 192 parity rows that a broadcast never has, about 4 ms; a radix of 4 for AVX2, which lacks the registers.
