# Packing blobs

## Problem

A wallet pays per block: 13 KB for one of 120,000 bytes, and 19 KB for 8 MiB. Sixteen rollups with a block each would cost it sixteen times as much, and the rate limit would give each
one block in 32 s. So they share blocks. That needs an index which every reader interprets alike, a rule for sealing, and a fair division of each block.

## The index

| Option | Result |
|---|---|
| Offset and length per blob, as first proposed | Readers must detect overlaps and gaps, and a namespace can be scattered over the block |
| **Lengths only, grouped by sorted namespace** | Overlaps cannot be written. A namespace is one range, so one proof covers it. A set of blobs has one encoding, which the fuzzer checks |
| A Merkle tree of namespaces, as in Celestia | The proof would be logarithmic, but its nodes' order is only as good as the producer, so servers would have to check it |

Every reader downloads the whole index. The first request takes 2 KiB, which covers 16 namespaces with 4 blobs each. The worst case measured was 58 KB to read one blob of 100 bytes,
among 1,499 in as many namespaces. An entry has 28 bytes: with the 8-byte content digest, a new producer can answer 422 without reading the blob. That lowers the limit from 3,276 to 2,340 blobs.

An unknown version or payload format means no blobs, not an error. An error would let a malicious producer halt every follower with one block.

## The proof

The first draft put the proven cells into the reply beside the blobs, which doubles it. The proof now has the cells without the range's bytes, and the verifier puts them back.
For 8 MiB the reader downloads 0.7% more than the blob.

## Sealing

| Option | Result |
|---|---|
| A fixed batching delay | A lone submitter waits for nothing |
| Seal a partial block only while the pacer's buckets are full | After a restart they are empty, so a lone blob waits 12 s, and raw blocks starve blobs for good |
| **Seal one `min_block_interval` after the previous block of blobs, or at once when full** | Chosen. The block then queues with the raw blocks, and takes its blobs only when its turn has come |

"Full" is what the sustained rate admits per interval, 8 MiB by default, not `max_block_size`. With blocks of 32 MiB, a backlog would make everybody wait 8 s for the byte tokens.
A block grows beyond that only in multiples of it and only from tokens that are there, because 8 MiB and one byte is padded to 12 MiB.

The price is that a client which waits for each small blob's receipt no longer gets the burst: its second blob waits for the interval, whereas its second raw block would not.

## Fairness

The first three were worked through on paper, against a tenant with a backlog of blobs near the maximum size:

| Option | Failure |
|---|---|
| Round robin by blob | A tenant with 100 small blobs gets one into each block |
| An equal share of each block per tenant | With 16 tenants, one with 2 MiB needs four blocks although the others need little |
| Start-time fair queueing across blocks | A blob of 32 MiB never fits beside the small ones that always precede it |
| Max-min within a block, and a skipped tenant's first blob goes first in the next | Built first. A run of the scenario with `--blocks 6` showed a blob that missed two blocks: its predecessor had used the priority, and it was too large for its share by itself |
| **Max-min, and what a block leaves behind goes first in the next, on top of the full length, unless it exceeds a full block** | A tenant that keeps just under a full block queued can get up to twice the bytes of one with a longer backlog |

A small blob costs its fraction of the index, so that many of them cannot take all entries. Memory is shared by a dynamic threshold: a tenant may hold as much as remains free.
A fixed quarter would let four backlogs lock out the rest, and evicting slow uploads, as for raw blocks, is not needed when they hurt only their own tenant.

A fixed timeout refuses the oldest blobs of a backlog just before their turn, which leaves gaps in its order. The timeout now restarts whenever the tenant gets a blob into a block.

## Measurements

`dasnet devnet --scenario shared-rollups`, on a shared machine with 32 cores and a load average near 100:

| Size | Submissions | Blocks | Blocks that a blob without a backlog missed | Its receipt, median and worst | A wallet's download per block |
|---|---|---|---|---|---|
| 8 MiB every 4 s | 1,250 | 13 | 0 | 1.9 s, 4.2 s | 18,805 B |
| 32 MiB every 2 s | 1,250 | 13 | 0 | 1.3 s, 2.5 s | 27,911 B |
| 64 KiB every 1 s | 1,250 | 13 | 0 | 0.5 s, 1.1 s | 14,197 B |

Two of its checks were wrong at first. Timing a block from its oldest blob gave 18 s for a backlog's blocks, so the producer now reports the sealing. And after a failover, blobs
seemed to miss two blocks: the client had repeated their requests by itself, so they were not queued yet. Counted from the latest upload, they missed none.

`experiments/blobcost` against 6 storage nodes and 6 relays, medians of 5 at a load average near 200:

| Load | Receipt of a raw block | Of the blobs | Read from servers | Through a gateway; with an archive | Downloaded |
|---|---|---|---|---|---|
| 1 B | 18 ms | 22 ms | 4 ms | 8; 5 ms | 1.4 to 2.1 KB |
| 1 MiB less 100 B | 45 ms | 43 ms | 16 ms | 25; 21 ms | 1.02 x |
| 1 MiB | 49 ms | 111 ms | 18 ms | 24; 30 ms | 1.02 x |
| 8 MiB less 100 B | 110 ms | 114 ms | 31 ms | 81; 85 ms | 1.01 x |
| 8 MiB | 103 ms | 136 ms | 28 ms | 52; 74 ms | 1.01 x |
| 32 MiB less 100 B | 377 ms | 385 ms | 67 ms | 180; 225 ms | 1.003 x |
| 1,500 x 5,000 B at once, in 16 namespaces | | 446 ms, 2 blocks | 7 ms | 11; 25 ms | 1.11 x |

The worst gap of the first run was the gateway: 235 ms for 8 MiB and 794 ms for 32 MiB, five times a read from the servers, and a third more bytes. The Go reader now asks for a binary
form in place of JSON, which gave 90 and 249 ms under a similar load. The next gap looked like the packer's hashing and copying, but is the geometry: with its index, a blob of exactly
1 MiB needs a square of 2 MiB, and one of 8 MiB a square of 12. At 100 bytes less the gap is gone.

## The OP Stack

A commitment names a range, not a blob, so its validity needs no byte of the block and the contract needs no index. Four op-batchers put 36 frames into 10 blocks.

One op-batcher sends a frame of 1 MB every 82 ms without delays, every 150 ms over a round trip of 100 ms to the producer, and every 560 ms with 100 ms between all nodes as well.
With a load average of 600 these were 122, 268 and 588 ms. It cannot overlap requests, because it posts commitments in the order of their replies, and packing makes those simultaneous.
So its limit is one frame per certification, and with the default limits one per 2 s. Asking relays for the joint certificate beside the storage certificate would save one of about five
round trips, but only on networks with an interval below 0.6 s, so it was not built.

That saving was a wrong guess. The joint certificate forms when the producer gets the storage certificate, so the earliest reply comes half a round trip later, and polls that started earlier would on average be no sooner than today's one.
Only a push from a relay gains that half. It is not built.

## The large load

A wallet gets 30.7 KB per block of 32 MiB, so 16 KiB/s allows one block per 1.87 s. Blocks that are not full are sealed at the roster's sustained rate, so that rate must be the load's, and the peak must come from the burst:
`1900ms`, `17MiB`, 12 blocks and `384MiB`. With `500ms` the same tenants would get blocks of 8 MiB, and a wallet 37 KiB/s. A sustained 32 MiB/s needs a roster of its own.

That showed a flaw. Sixteen tenants always have a blob waiting, so every block token was spent as it arrived, and the burst served only once.

| Option | Result |
|---|---|
| Seal a partial block only while the bucket is full | Rejected above: 12 s after a restart |
| Always wait two intervals | It halves an op-batcher's rate |
| **Wait up to 1.5 intervals while more than one block of the burst is spent** | Chosen. A third of the rate refills the burst |

A block of blobs now also enters the pacer's queue behind its first block, not its last. Behind six raw blocks a blob waited 12 s, and now 2 s.

On separate machines the first row of 32 MiB left 44 to 45 ms after the sealing: 24 ms to extend, 2 to 7 ms for the disk, and the rest for two copies. That is 1.3% of the target, so the copies stay.
The fsync was short there, but a disk of 125 MB/s needs 270 ms for it (calculated), and a contended one took 250 ms for the two fsyncs of even a small block. A block of blobs now syncs only its name.
The price is that a power loss in its two seconds of flight can leave its height unused, as a failover does.
