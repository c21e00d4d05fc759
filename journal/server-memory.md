# Server memory

## Problem

The reference load did not fit 64 GiB: a storage node peaked at 280 MiB and a relay at 300 to 370. The 60 s cache holds 15 blocks
while the 16th arrives, which is 128 MiB. Verification needs 8 MiB of parity rows and 8 MiB of leaf hashes, and a relay 24 MiB more
for right halves and row trees. The floors are therefore 144 and 168 MiB.

## Changes

1. **One buffer per quadrant.** A square was one or two buffers of 24 MiB, and the block was copied out of it. Now the cache takes the
   buffer that received the block, and every buffer of an 8 MiB block has the same size, so one free list replaces the spare buffers.
2. **A download releases the squares of lower heights**, and expired blocks, before it allocates. A relay held the previous square
   during the next broadcast. The price is that a late subscription to the previous height takes the slower path one broadcast earlier.
3. **The collector's headroom follows the memory that it scans**, not the whole heap. 25% of the cache and the ballast was 48 MiB.
4. **The next buffer is written between blocks** while the cache grows. Change 1 had moved its page faults onto the first row.
5. **Collections run between blocks.**

```sh
dasnet devnet --storage 6 --relays 6 --light 10 --blocks 28
```

Peak resident MiB of two nodes per role at second 108, on 4 cores that other work saturated. Each figure includes 19 MiB of the
executable, which the processes of a machine share.

| Changes | Storage | Relay |
|---|---|---|
| None | 285, 286 | 282, 291 |
| 1 to 3, with 6 MiB of headroom, at the same time | 195, 202 | 253, 261 |
| 1 to 4 | 187, 184 | 206, 208 |
| 1 to 5 | 186, 184 | 209, 205 |

Changes 1 to 3 were not measured separately. In the first two runs blocks took over 10 s and overlapped, which costs a second decoder
and, on a relay, 8 MiB of parity for each old block that is sampled. That, not change 4, separates the second row from the third.
Two simultaneous runs without overlap (`--storage 12 --relays 6 --light 4 --blocks 28`) gave 241 and 250 MiB before, and 185 and 208 after.
In the last row a process had 38 to 131 page faults in the final 36 s.

With 60 peers, goroutine stacks take 1.7 MiB. No run had 263 peers; they should add about 7 MiB to the table.

## The first block

A server writes the buffers of an 8 MiB square at start. A network with smaller blocks wastes them: 24 MiB per storage node and 48 per relay.
In three alternating runs of `--storage 32 --relays 12 --light 4 --blocks 3`, the first block took 1,121, 822 and 831 ms without this,
and 709, 782 and 794 ms with it.

## What failed

- **A small headroom alone.** A collection then started in almost every broadcast, and on saturated cores its pauses took up to 60 ms.
  The headroom is now at least 24 MiB, and an idle node collects from 3 MiB of garbage on.
- **Writing the next buffer with `clear`.** The allocation started a collection, which waited for the page faults of a call that cannot
  be preempted: marking took up to 636 ms. With one write per page and change 5, the same collections take 1 to 6 ms.

## Not tried

A storage node could drop the leaf hashes of rebuilt rows, 3 to 4 MiB, at the price of a second mode in the decoder's fraud search.
Dropping all of them means hashing each received row twice.

## Reserved buffers

The reference load still did not fit 64 GiB, and a burst added 86 MiB to each storage node. Where the hypervisor had not mapped the pages,
page faults took 32 of a storage node's 141 ms per block. The heap grew for three reasons: the cache filled for 15 blocks, garbage reached 35% of it,
and the producer started the next block after 2 s even if the servers were only late, so that each held several decoders.

Now a server writes up to 12 buffers, one per second until its first block. A storage node stays within them unless a block would be dropped before
30 s, its `GOGC` is 15, and the producer's window lasts three times as long as the latest certificate took. The changes were not measured separately.

Mean resident MiB of 24 storage nodes and 8 relays, on 8 overloaded cores, with 16 blocks, a burst of five, and 7 more blocks:

| | Storage: before the burst, 25 s after it, worst node | Relay |
|---|---|---|
| Before | 190, 236, 258 | 225, 331, 362 |
| 12 buffers and at least 30 s (chosen), two runs | 142, 166, 195; 142, 165, 192 | 228, 277, 293; 232, 268, 282 |
| 6 buffers and no minimum lifetime | 91, 100, 131 | 225, 271, 326 |

The last row would save another 10 GiB at the reference load. It was not chosen, because one honest signer would then no longer suffice
to rebuild a block within the 30 s of P1. That lifetime is also why a burst still adds three buffers.

## The limit of 96 MiB was withdrawn

It shortened the time for which one honest signer suffices from 60 s to 36 s at the reference load, which traded safety for memory.
The limit is 176 MiB again. The 12 reserved buffers stay.
