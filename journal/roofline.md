# Roofline

One 8 MiB block with 200 storage nodes and 64 relays. "Limit" is the least CPU time on one core without AVX-512: a benchmark where
marked (b), otherwise an estimate from 2 GB/s for AES-GCM or a socket copy, 1 GB/s for ChaCha20-Poly1305 on short messages and 5 µs per
system call. "Measured" is the mean wall time from the report of `--light 20000 --blocks 50` on 32 such cores, where 264 servers
share the cores, so a stage that all run at once takes at least 8.3 times its limit.

| Stage | Work per node | Round trips | Limit | Shared limit | Measured |
|---|---|---|---|---|---|
| Submit | Read 8 MiB, write and fsync it | 0.5 | 8 ms | 8 ms | 8 ms |
| Extend and hash | 24 MiB of parity, 262,144 leaves, 523,264 nodes | | 45 ms (b) | 9.6 ms (b) | 8 ms |
| Disperse | Send and receive 10 MiB in about 460 messages; extend and hash 256 rows | 1 | 37 ms | 305 ms | 439 to 467 ms |
| Verify | Repair and hash the other 256 rows, and 512 columns | | 24 ms | 200 ms | 150 to 207 ms |
| Fsync | 1 MiB, 3 fsyncs | | 2 ms (b) | | 18 ms |
| Certify | 1 signature; 4 aggregators do 1 pairing check and a witness | 1 | 8 ms | | 131 ms, waiting for the 133rd vote |
| Exit | Extend 512 rows; seal 10,000 samples; 63 writes | 0.5 | 28 ms | 56 ms | 88 ms |
| Middle | Re-encrypt 10,000 samples; 63 reads and writes | 0.5 | 17 ms | 34 ms | 395 ms, waiting for the slowest exit |
| Entry | Copy 10,000 samples; 313 writes | 0.5 | 13 ms | 26 ms | 98 ms |
| Light node | 1 pairing check (b), 1 Ed25519, 64 ChaCha20 passes, 448 hashes | | 0.7 ms | 440 ms | not timed separately |

The shared limits add up to 1.1 s, and the median verdict takes 1.3 to 1.4 s. The critical path is near its limit; the total CPU time is not.

| Core-s per block | 10,000 nodes | 20,000 nodes | Per node | 50,000, extrapolated |
|---|---|---|---|---|
| Storage | 21.6 | 22.0 | | 22 |
| Relays | 22.0 | 31.2 | 0.92 ms | 59 |
| Light nodes | 18.6 | 38.4 | 1.9 ms | 96 |

That is 177 of the 128 available. A light node's 1.9 ms is 0.7 ms for the verdict, about 0.3 ms to seal a renewal, and the rest for
five packets, the audit, timers and garbage collection. Of a relay's 0.92 ms, two key agreements take about 0.25 ms.

## After the second round

`--light 50000 --blocks 50 --interval 5s` on the same machine uses 18.5 core-s per block on storage nodes, 37.6 on relays and 60.8 on light
nodes: 117 instead of 177. Mean stages are disperse 461 ms, verify 204 ms, fsync 25 ms, certify 150 ms, exit 243 ms, middle 697 ms and
entry 242 ms, and the p99 is 3.26 s. The machine has no idle time between submission and the last verdict, so latency is total work
divided by 32. In a profile at 4 s, certificates take 22% of the machine, the rest of the light nodes 21%, relays 24% and storage nodes 14%.
No other single function exceeds 4%. With AVX-512 the total is 82 core-s (`reference-load-avx512.md`).

## After the third round

At the real interval of 4 s, the same run uses 18.0, 26.9 and 24.9 core-s: 70 in all. Mean stages are submit 7 ms, extend 11 ms, disperse
456 ms, verify 179 ms, fsync 17 ms, certify 140 ms, exit 193 ms, middle 654 ms and entry 193 ms. The median verdict takes 1.4 s and the p99
1.9 s. With 50,000 nodes at about 0.25 ms for a verdict, the shared limits above add up to 1.2 s. Signature checks are now 6% of the machine.
