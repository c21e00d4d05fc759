# Server CPU time without AVX-512

## Problem

On 32 cores without AVX-512, storage nodes used 25 core-seconds per block and relays 14, where decoding and hashing explain 10.
The figures below come from `perf` on 8 shared cores with a load average near 30, so shares of a profile are more reliable than totals.

    GODEBUG=cpu.avx512f=off,cpu.avx512vl=off,cpu.avx512dq=off dasnet devnet --storage 48 --relays 16 --light 30 --blocks 6

The first profile had page faults at 28%, system calls 15%, hashing 13%, the FFT 9%, the collector 6% and AES-GCM 4%.
Most page faults fill the 60 s block cache, so a run of fewer than 16 blocks overstates the steady cost.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| Wait for systematic rows for a quarter of the time that K rows took, not a fixed 16 ms | Share of column repair, three and two runs | 8.3-9.2% | 3.8-5.6% |
| Reuse the buffer of an expired block | Share of the collector | 4.2% | 0.5% |
| | Share of copying a block into the cache | 3.9% | 0.2% |
| | Peak resident MiB, storage node and relay | 265, 295 | 234, 256 |
| Align a process's periodic tasks | Idle ms per 4 s, storage node and relay | 18.4, 43.0 | 14.7, 35.8 |
| X25519 from CIRCL, which derives no unused public keys | One side's key exchange, us | 297 | 75 |
| | The same in WebAssembly | 2,127 | 1,117 |
| Advise the heap in chunks of 8 MiB | Processes of 65 that zeroed 512 MiB at start | 4, 0 and 4 | 0 (one run) |

Buffer reuse was profiled from second 68 of two simultaneous runs with `--storage 6 --relays 6 --light 10 --blocks 26`, which used
17.6 and 15.3 core-seconds in that time. Idle time is from two simultaneous runs with `--no-load`.

The changes do not show in the total of the six-block run, in which no block expires. Over three alternating runs, servers used
9.2, 9.9 and 9.8 core-seconds per block before, and 11.6, 9.5 and 9.3 after. A storage node's verify stage fell from 306-332 ms to 246-286 ms,
its disperse stage rose from 358-424 ms to 385-668 ms, and p99 did not improve.

## Rejected

- **Mapping a new buffer with `MADV_POPULATE_WRITE`.** The collector spins while a goroutine is in a page fault, and this cut the spinning
  from 1.0-3.2% to 0.2-0.6%. But a node then forwards its first row only after 24 MiB is mapped, and the first block took 7 s in two of
  five runs. One run without it took 11 s, so the cause is not established.
- **Faster AVX2 kernels** were not attempted. No row is hashed twice during verification, and parity rows past the K-th are dropped unhashed
  unless the node forwards them.

## Second pass

A storage node used 110 ms per block at the reference load, of which the kernels explained 61. This profile is from `perf record` on
4 saturated cores, after all changes below but the last. The short retention brings the steady state forward.

    GODEBUG=cpu.avx512f=off,cpu.avx512vl=off,cpu.avx512dq=off dasnet devnet --storage 48 --relays 12 --light 4 --blocks 13 --retention 10s

| Part | ms per storage node and block, of 94 |
|---|---|
| Hash kernel | 26.6 |
| FFT kernels | 11.2 |
| Sending (AES-GCM 5.3) | 14.0 |
| Receiving (AES-GCM 4.1) | 8.2 |
| Go's monitor thread and scheduler | 7.8 |
| Copies, some within the above | 4.7 |
| Shard file and vote | 2.3 |

With 64 relays and 64 KiB blocks, a relay used 71 ms per block and a storage node 36. The relay spent 18 ms in writes against 3.4:
it sends 630 beacons per block. Dispersal's gossip is about 20 messages per node, and handling its records takes 0.7 ms.

| Change | Gain by itself |
|---|---|
| AVX2 butterflies skip two of eight tables for twiddle factors in GF(2^8), and the product for coset 0 | `BenchmarkVerifyBlock/systematic`, user seconds for 20 blocks: 0.88, 0.85, 0.88 before and 0.73, 0.83, 0.86 after |
| No copy of the block into the cache; collections between blocks ([memory](server-memory.md)) | Not measured |
| Idle polls once per second instead of four times, on the tick of the ledger and anti-entropy | Not measured |
| Keepalives on the wall clock, so that they arrive in one burst | Not measured |
| Forwarders serve relays first, which are idle and have three more hops to go | Within the noise on one machine: a relay's disperse stage was 21 and 86 ms longer than a storage node's, and is 4 and 53 ms shorter. Not measured on separate machines |
| A forwarded message fits one record | Removes a copy of 0.8 ms in the profile |

Together, in two simultaneous runs of `--storage 12 --relays 6 --light 4 --blocks 28`, a storage node went from 132 to 122 ms per block and
a relay from 137 to 122. The disperse stage fell from 384 to 322 ms and the verify stage from 222 to 189. The second binary also had
a cheaper certificate check and key agreement.

Rejected without a trial:

- **Rows without encryption.** They are public and the commitment authenticates them, and it would save a tenth. But an observer of a
  link could then drop blocks by content.
- **Half as many forwarders.** It halves the messages, but doubles a forwarder's upload, which is the critical path on a one-core machine.
