# The cost of circuits and samples

## Problem

Apart from the certificate, a light node used about 0.44 ms per block, and failovers exhausted CPU time and memory. All figures are
single runs on 4 shared cores with AVX-512 disabled through `GODEBUG`. Compared versions ran simultaneously, and `perf` sampled them.

    dasnet devnet --storage 6 --relays 6 --light 4800 --blocks 8 --profile

| µs per light node and block, before the changes | Light node | Relays |
|---|---|---|
| Sealing or opening the renewal | 57 | 46 |
| ChaCha20-Poly1305 and HChaCha20 kernels | 35 | 40 |
| System calls | 42 | 90 |
| Background garbage collection | 44 | 25 |
| Page faults | 45 | 35 |
| Stack copies | 38 | |
| Secret permutations | 18 | |
| Finding unused circuits | 17 | |

Rows overlap. No part exceeds a sixth of its side, and little of the bookkeeping is arithmetic: a node's state is out of cache at every wake-up.

## What each change gained

Swarm and relay figures are core-seconds per 2 MiB block, with 2,500 light nodes in rows 1 and 2, and 4,000 in rows 3 to 6.

| | Change | Measure | Before | After |
|---|---|---|---|---|
| 1 | HMAC and per-relay tables on the stack; no copy of a complete block's samples | `BenchmarkChoose32Paths`, µs and allocations | 476, 1,448 | 269, 301 |
| | | Swarm | 1.15 | 1.05 |
| 2 | Swarms do not shrink stacks | Swarm, and its peak MiB | 1.05, 429 | 1.03, 383 |
| 3 | Raw system calls on light nodes' sockets | Relays' monitor threads, ms in 32 s | 626 | 348 |
| 4 | Unused circuits are found by shard, not in a map | `Advance`, ms in 32 s, with change 2 | 3,015 | 2,545 |
| 5 | Changes 2 to 4, an exit's circuits stored by value, and the servers' collector targets in swarms | Swarm; relays | 1.88; 2.16 | 1.79; 2.03 |
| | | Swarm's peak MiB after 12 blocks | 678 | 676 |
| 6 | Sample checks on the stack, and pooled generators | Swarm's MB allocated in 32 s, with the smaller headroom below | 870 | 541 |

The collector targets should pay only with more retained records than 12 blocks have, since `GOGC` doubled those. That was not measured.

## Late samples

A restored square takes 48 MiB, and an exit restored up to six: 18 GiB for 64 relays. It then kept two, and now four (`overload.md`). It keeps a square that is in demand
when the next block arrives, instead of restoring it a moment later, and it reads the parity rows of its assigned shards from disk.

With 6 relays, 400 of 1,200 nodes woke to nine missed 8 MiB blocks, 3 s apart. A relay's peak fell from 579 to 414 MiB, and the relays' CPU time
from 2.86 to 2.58 core-s per block. The two networks saturated the cores, and both missed verdicts.

When 4 of 12 relays crashed under 4,500 nodes, page faults were still 18% of the relays' CPU time, half of them for late samples. Opening
layers was 21%.

## What failed

- **A swarm headroom of once the scanned memory, not three times.** The peak fell from 641 to 534 MiB, but background collection doubled, and
  the swarm went from 1.71 to 1.78 core-s despite change 6.
- **Asking the shard file which shards it has, for every batch of late samples.** That took 1.2% of the relays' time in a failover.
  The exit now tries its assigned shards and falls back to memory.

## Not built

These are estimates from operation counts.

- **ChaCha20 with one circuit per vector lane** would save 2 to 3 core-s per reference block, half of it only without the exit's Poly1305 tag.
- **Combs with 6 teeth** need a third fewer products but read 2.7 times as many entries: about 4 µs of a circuit's 100, for tables four times as large.
  Both of the sender's multiplications already use tables ([key-agreement.md](key-agreement.md)), and a relay's cannot.
- **Only the upper levels of row trees instead of restored squares** would take 9 MiB instead of 48, but no less CPU time.

A storage node with 60 peers had 64 to 68 MB of anonymous memory, of which 48 MiB were block buffers, so only a shorter block cache would shrink it much.
