# Memory budgets

## Problem

At the large load a server has 2 GiB. Relays reached 3.1 GiB on separate machines, and 3.7 GiB at 40 MiB/s. The budgets were constants in a dozen
packages, nobody had added them up, and each running epoch had its own.

A local backlog shows the same: 8 storage nodes, 8 relays and 6,600 light nodes on 8 saturated cores, 32 MiB every second, and a quarter of the servers
silent, which leaves 1,100 subscribers per relay. The live heap of the largest relay at its peak:

| MiB | |
|---|---|
| 1,340 | Block buffers: the cache, decoders, squares and the free list. A 32 MiB block takes 72 MiB in a decoder and 144 MiB once it has served samples |
| 190 | Samples in the three hops: six blocks' worth |
| 160 | Rows in receive windows, and in the devnet's delay queues |
| 80 | Everything else, apart from 70 MiB of goroutine stacks per 950 subscribers |

The rest was garbage: `GOGC=50` lets a heap of 1.7 GiB reach 2.5. Evicted blocks were not recycled, so the cache alone made 32 MiB of garbage per block.
Parity rows for late circuits had no bound, and could double the cache. Nor had the shards that an exit fetches, up to 900 MiB by count.

## Options

| Option | Result |
|---|---|
| Shrink the budgets until all of them fit 2 GiB | Impossible. Those that only floods and recoveries fill have 1.4 GiB, and 1,100 subscribers 0.3 GiB |
| A fixed, smaller cache on relays | It would have to be 320 MiB always, although the rest is rarely full. Exits that trail lose their blocks |
| A fixed runtime limit alone | Once a flood takes the live heap above it, the collector takes half of the CPU time |
| The cache yields to the sum of the other accounts | Misses connections, circuits, pooled buffers and TLS, which have no account |
| **The cache yields to the measured live heap, and the runtime's limit follows a heap above it** | Chosen. Only this one was built |

After each collection, the cache's ceiling becomes what the live heap leaves of 1,824 MiB, with 128 MiB for garbage, or as much as the collector scans.
The cache keeps at least half of its budget, which is 30 s at the default limits. So a flood cannot take P1's single honest signer away there.

| The backlog above, side by side | Relays' peak resident MiB | Collections | CPU seconds | Storage nodes | Producer |
|---|---|---|---|---|---|
| Before | 2,200 to 2,750 | 33 to 35 | 40.7 to 44.8 | 1,220 to 1,280 | 992 |
| After | 1,846 to 1,957 | 38 to 47 | 42.3 to 43.9 | 1,540 to 1,660 | 887 |

The limit, the recycling and the parity bound were not measured separately. Storage nodes grew on purpose: their 640 MiB held only 25 s of the large load's peak, and P1 allows
30 s for a rebuild. They now cache up to 1 GiB.

**The collector near the limit.** In that backlog a relay collects about once a second instead of every 5 to 8 s. In a profile of 20 s there, marking and assists took 3.4% of its CPU time, and
clearing new buffers 2.7%. On separate machines with 780 subscribers per relay and a quarter of the servers silent, relays reached 1.9 GiB, storage nodes 1.5 GiB and the producer of 16 rollups 541 MiB.

## The invariant

`budget.GetFootprint` adds the budgets that honest blocks can fill, with the smallest cache. A test requires at most 2 GiB for 1,100 subscribers, random limits and every block size.
It found that the exit counted a square as four times its block. With 4 MiB blocks the hashes make that eight times, so the exit now counts the real size.

The sum leaves out the free list, which holds only what was counted while in use, and counts one decoder for two rare cases: one beyond the window, and one with full rows.
With TLS it holds for the large load's 32 MiB blocks, and is up to 150 MiB higher for others.

The sum does not cover the budgets of floods. When a wrong edit made one of them 2,240 MiB, only a relay test noticed, so their total now has a test too.

## Epochs

Each budget has one counter per process and one per epoch. An epoch may use what the others leave. Ended epochs together get half, because their members may be retired
operators who would otherwise take the send queues from the active epoch. Receive windows stay per link: both ends must compute the same one.

## The cache's eviction

It read the ledger for every uncertified block at each insertion, and searched a list. It also evicted uncertified blocks first. At the large load the cache is always full,
so each new block was evicted by its successor before its certificate came, and exits never pushed it. That was a cause of the first collapse on separate machines.

Now a block is checked once, when a third of the budget has arrived after it. The limit of 1,024 blocks is gone, which cut the 60 s short above 17 blocks a second.

## Cold memory

Servers wrote only buffers of 8 MiB in advance, and the next block's buffer only after 1.5 idle seconds, which a block every 2 s never leaves. On separate machines, the column
repair that first touches those pages took 23% of a storage node's first minute. A server now writes one square of the sustained block size at its start, and the next buffer from 250 ms after a block.

The second change alone, with 12 blocks of 32 MiB in three alternating runs on a heavily overloaded machine: a relay's mean decode took 159, 262 and 206 ms before, and 106, 152 and 185 ms after.
The first change was not measured.
