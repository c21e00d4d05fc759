# Dispersal in bursts and crashes, and its CPU time

## Problem

The blocks of a burst all finished at its end, the block during which a third of the storage nodes crashed took over twice as long as
others, and a storage node used 115 to 130 ms per block against a target of 90.

All figures are from 8 cores. "AVX2" means `GODEBUG=cpu.avx512f=off,cpu.avx512vl=off,cpu.avx512dq=off`.

## Bursts and crashes

A quarter of the reference network on a quarter of its cores: `--storage 50 --relays 16 --light 0`, AVX2, five blocks 100 ms apart, and later
a third killed 80 ms into a block. Seconds from submission to receipt, one run each on an otherwise idle machine:

| | No fault | The burst's blocks | The crash | Peak MiB: storage, relay |
|---|---|---|---|---|
| Before | 0.86, 0.92 | 1.1, 4.0, 4.4, 4.3, 4.5 | 2.27 | 177, 172 |
| Window of two blocks | 0.79, 0.79 | 1.6, 3.1, 3.1, 4.1, 4.0 | 0.86 | 176, 152 |
| Window of one block (chosen) | 0.76, 0.89 | 1.0, 1.7, 2.6, 3.4, 4.2 | 0.88 | 146, 145 |

The last two rows include every change on this page. Only the window orders a burst, and only the replacement below removes the timeout.

**The window is at the producer.** Ordering at the servers would still need a decoder per block. One block at a time leaves links idle
while votes travel: at 100 ms of round trip a block takes about 0.55 s (calculated), and two blocks would overlap half of that. This was
not measured on separate machines; `maxBroadcastBytes` selects it.

**After a crash,** servers waited for the stall timeout (1.25 broadcasts), reported, waited for two more hops, and decoded with erasures.
But the producer sees the closed links as early as they do. It now gives the systematic rows of a closed link to another node at once, and
the servers' shorter timeout after a link failure is deleted. A paused or partitioned forwarder still costs the timeout.

Each server also dialed each crashed one three times within 2 s. A refused dial now backs off for 3 s. Its gain was not measured alone.

## CPU time

Variants ran side by side in one devnet, selected by node index ([method](runtime-tuning.md#method)). Each row includes those above it.
The figures are ms per block for a storage node and a relay, with a short retention, and differences under 3 ms are noise.
The relays still sent heartbeats twice a second.

| Change | 200 + 64, 2 MiB | 60 + 15, 8 MiB | 60 + 15, 8 MiB, AVX2 |
|---|---|---|---|
| None | 77.8, 118.2 | 80.7, 96.9 | 115.1, 133.7 |
| Shared workers instead of two goroutines per link | 73.5, 120.7 | 82.1, 96.3 | |
| Gossip, inventories and relays' votes share other writes | 74.1, 115.8 | 80.6, 90.5 | |
| 1 ms of timer slack | 70.0, 110.8 | 75.4, 89.8 | 109.1, 121.7 |
| One message per share of rows, and opened paths hashed once | 72.4, 113.6 | | 109.6, 122.4 |

- **Workers** gain only with many links. With 263 peers a profile had 10 ms in scanning, shrinking and growing stacks, and a storage node's
  resident memory fell from 101 to 89 MiB.
- **Timer slack** slows Go's monitor thread, which polls every 20 us after any system call. An earlier trial found no gain
  ([transport.md](transport.md)), because raw system calls had already removed that cost. 250 us gained nothing, and 4 ms no more than 1 ms.
  It is one line of the systemd unit, since a running Go program with cgo cannot set it for all of its threads.

## What failed

- **One message per share** saved a sixth of the writes with 60 nodes, but no time, and its longer gaps caused pulls on slow links. It was reverted.
- **Workers write in the order queued,** so relays now get their rows strictly first. After a sudden slowdown, storage nodes then pulled from
  relays what was still in transit: up to 1.06 times the steady bytes instead of 1.01. The gap that permits a pull now grows with the broadcast's duration,
  and a node without data waits 1 s longer before it pulls from an incomplete peer.
- **Huge pages for the block buffers alone,** while the cache grows: 154 ms against 141. `MADV_POPULATE_WRITE` gave 137 for storage nodes, and 159 against 157 for relays.
- **Batching every relay's vote** delayed the joint certificate by 150 ms where no samples flow. A vote now waits only until the storage certificate exists.

## Distance to the target

With AVX-512 a storage node meets 90 ms. With AVX2 it does not: of 118 ms in a profile, hashing takes 29, FFTs 13, AES-GCM 10, socket
calls 11, copies 5, the shard file 4 and pairings 2. Another 11 are page faults of the growing cache, which end after 15 blocks.
What remains would trade safety or slack: dropping blocks from memory before 60 s, fewer parity rows (about 3 ms for half of them), or rows
without encryption.
