# Roofline of a storage node

One of 200 storage nodes, with 64 relays, on one core of its own, per 8 MiB block. Counts are calculated from the protocol. Limits use
2 GB/s for AES-GCM, 5 GB/s for a copy, 5 us per system call or wake-up, and the benchmarks in [square-kernels.md](square-kernels.md).

## Counts

| | No fault | The block during which a third fails | Later blocks |
|---|---|---|---|
| Rows received | 318 (10.0 MiB) | about 213, and 59 to 85 from repair | 264 (8.3 MiB) |
| Rows sent by a forwarder | 2 to each of 263 (16.6 MiB) | up to twice that | 2 to each of 196 (12.4 MiB) |
| Cipher passes | one per byte, 26.6 MiB | up to 43 MiB | 20.7 MiB |
| Copies of a received byte | 3: socket, handler's queue, square | 3 | 3 |
| Copies of a sent byte | 2: record, socket | 2 | 2 |
| Writes; reads, with the one that finds nothing | 263; 480 | up to 530; 480 | 196; 400 |
| Wake-ups: writers, readers, handlers | 263, 160, 160 | up to 530, 150, 150 | 196, 132, 132 |
| Data packets of 1,448 bytes, in and out | 7,250 and 12,000 | 6,800 and up to 24,000 | 6,000 and 9,000 |
| Erasure decoding | no | yes | no |
| Disk | 1.03 MiB and 3 fsyncs before the vote; 2 or 3 ledger commits beside it | the same | the same |

## Time

"Measured" is a `perf` profile of `dasnet devnet --storage 24 --relays 8 --light 50 --blocks 8` with AVX-512, on 8 cores at a load
average of 26. A node there sends 13 MiB and stores 3.5 MiB.

| Part | Limit, ms | Measured, ms |
|---|---|---|
| 1.05 million BLAKE3 compressions | 6.6 (22 with AVX2) | 17.5 |
| FFTs and the square's copies | 7.3 | 13 |
| AES-GCM | 14 | 10.4 |
| System calls: sockets, files, waits | 12 | 21.6 |
| Vote and two pairing checks | 3 | in the rest |
| The rest: page faults of the growing cache, scheduler, collector | | 29.5 |
| Total | 43 (about 65 with AVX2) | 92 |

**On its own machine the link is the limit, not the core.** At 1 Gbit/s the producer needs 85 ms for its rows and a forwarder 139 ms for its
own, of which the relays get the first 34 ms. Receiving takes 84 ms and hides the hashing of the first K rows, which are verified as they
arrive. About 10 ms of decoding (20 with AVX2) and the fsync follow the last row. The core is 1 to 2% busy at a block every 4 s.

## What was tried

| Change | Gain by itself |
|---|---|
| No huge pages | 4 to 9 ms per block ([runtime-tuning.md](runtime-tuning.md)) |
| Ordinary system calls; a goroutine for bulk handlers | a loss of 5 ms; a loss of 2.5 ms ([control-first.md](control-first.md)) |
| Shards are written from the square without a copy | Not measured; 1 MiB less copied |
| The producer writes its first block's 48 MiB at start, and every server does so before it connects | Not measured; a new process spends about 45 ms on those page faults |

Together they changed nothing that the noise lets one see: 96 ms before and 92 after in two profiles. The first block's p99 was 0.8 to
1.2 s where later ones had 0.4 to 1.1 s.

Not built:

- **Rows without encryption** would save the 10 ms of AES-GCM, about 85 ms when 264 servers share 32 cores. It needs a second record type
  that is neither encrypted nor authenticated, and gains no latency where the link is the limit.
- **Dropping a block from a storage node's memory once the relays have signed it** would end the page faults and save 120 MiB. But one
  honest signer would no longer suffice to rebuild a recent block ([later figures](server-memory.md#reserved-buffers)).

## With 192 storage nodes

`dasnet devnet --storage 192 --relays 6 --light 10 --blocks 4 --retention 8s` has the reference load's two rows per forwarder. On 8 otherwise idle cores
with AVX-512, and with a block every 4.5 or 5 s, a storage node's 72 ms per block were:

| Hashing | FFTs and the square's copies | Socket calls | AES-GCM | Pairings | Monitor thread and scheduler | Files | The rest |
|---|---|---|---|---|---|---|---|
| 13 | 9 | 12 | 10 | 4 | 4 | 4 | 16 |

Verification takes 24 ms there and 21 ms in `BenchmarkVerifyBlock`, so cold caches explain little. Variants ran
[side by side](runtime-tuning.md#method) on 26 to 52 nodes each, and differences of about 1 ms are noise.

| Change | Gain by itself, per block | Kept |
|---|---|---|
| No gap between rows starts erasure decoding before a usual broadcast would have ended | 74.4 to 71.9 ms, of which 1.3 in erasure decoding | Yes |
| Every third waiting link wakes another bulk handler, so rows do not accumulate in new buffers | 1.4 ms; 8 ms on the first block | Yes |
| The erasure tables are built at start | 3 ms on the first block | Yes |
| A relay keeps the right halves and row trees from verification, unless blocks are waiting | 158 to 149 ms of a relay (8 relays each, 4,000 light nodes) | Yes |
| Column strips of 2 or 4 KiB instead of 512 bytes | Under 0.5 ms | No |
| Rows handled on the link's reader | 2.7 ms, but nothing after the second change, because the readers' stacks grow | No |

A storage node's cost thus fell by only 5%. In one of two runs, the first block's socket buffers cost it another 25 ms in pages that the hypervisor
had not mapped. The page cache of its shard files takes new pages for every block, too.

Two larger gains were calculated and not built:

- **Parity rows only after a gap** would save a fifth of the rows' packets and about 5 ms. But one slow or malicious forwarder would then add a hop to every block.
- **Encrypting a forwarder's rows once for all links** would save up to 9 ms with `sendfile`. It needs a cryptographic construction outside Noise.
