# One blob per key, across producers

## Problem

A raw block's key is in its header, which every later term learns. A blob's key is in its block's index, so a new producer knows a header without knowing its keys. And a retry
cannot supply the bytes of an uncertified block of blobs, because it has only one of them.

## Certified blocks

| Option | Result |
|---|---|
| Store the index in the receipt | An old or empty disk still needs the servers, and a receipt grows by 64 KiB of synced data |
| Always read from the servers | With the holders of the first shard down, each index takes a whole block: 8 GiB for a restart |
| **An unsynced cache on disk, then the pending file, then the servers** | Chosen. A standby fills its cache while it waits |

Keys are kept for 1,024 blocks, not the 4,096 of raw receipts. The table then has at most 2.4 million keys, and a cold start 16 rounds of 64 reads. In simulated time, with 6 storage nodes and round trips of 150 ms, that took 5.7 s after the election.

If the servers have lost a certified block and the producer lacks its index, waiting for it would stop every tenant for a quarter of the retention period, 42 hours. The producer
waits 30 s, the deadline of a rebuild, and then logs that a retry may add a blob twice.

That timeout alone was wrong. With 9 storage nodes as processes, of which 2 had missed the block, 3 had empty disks and 2 signers returned 45 s late, a key got receipts for heights 2 and 3,
and both blocks were readable. The producer now also needs evidence: every storage node has answered, or 2f + 1 lack the block, which f non-signers and f old disks cannot explain.
The cost is that blobs wait for one more storage node if a block is lost while a full third is down.

## Uncertified blocks

The incumbent stalls after some servers have the header. The standby cannot read the block, packs the retries again, and then the incumbent resumes and completes its block: every blob is there twice.

| Option | Result |
|---|---|
| Hold keyed blobs until the header is decided | It may never be |
| A deposed producer abandons its blocks | A paused process sends the rest of its rows before it learns anything |
| Readers drop a repeated key | They would need the history of the namespace |
| **Decide it in the election** | Chosen. Between learning and allocating, the producer downloads the block and adopts it, or else leaves its height out of the allocation |

Leaving it out is safe because the servers have promised to cast no new vote without the allocation. A later certificate would need n - 2f signers that voted before their promise,
and those hold 16 shards. The argument fails only if two passes over all servers miss them while a witness quorum is connected. The term model does not cover this rule.

`TestKeyGivesOneBlobAcrossAFailover` stalls the incumbent at 5 moments with 3 sets of reachable servers, lets it resume, and fails back. In a devnet with a killed and a paused
producer and a third of the storage nodes down, 2,642 blobs read back exactly once.

That argument was wrong for a block that already had a receipt. With a third of the disks old and a signer down, its shards are missing too, and its certificate can be on none of the running servers.
`TestElectionKeepsABlockOfBlobsWhoseCertificateAndShardsAreHidden` gave its key receipts for heights 1 and 2. Leaving a block out now needs proof:

| Proof | Result |
|---|---|
| 2f + 1 storage nodes lack its shards, or all have answered | Safe, but impossible with a full third down. Every failover in the middle of a block would then stop all blobs |
| The certificate goes to a witness quorum before a receipt | Another round to every server for each block |
| **The first, or f + 1 storage nodes have run since the block's term began and have not verified it** | Chosen. A node that has not restarted has no old disk. It needs one number and one bit per header in the report, and no read |

Without a proof the block keeps its height. The producer then resigns every 10 s, so the election stays the only place that frees such keys. That also ends the 503s of a corrupt pending file,
and the 30 s rule no longer applies to an uncertified block, which a returning producer could have completed.

## One receipt path

Blobs first had a confirmation of their own, made once per block, which marked the block as delivered before any reply. After a loss of all disks, a restored producer then gave a frame
its first receipt for a height that had another block. A late first receipt did not restart the retention either. The tests had missed it, because their helper had been moved off `/put` when that began to pack frames.

Moving the mark behind the reply would have fixed only a block with one blob. The missing invariant is per receipt: it repeats one that this disk has sent, or servers have confirmed it since its request arrived.
The receipt file therefore lists the offsets that were answered, concurrent blobs share a write and a check, and a raw block is the case of offset 0. The twelve tests now run on four routes.

## A lost height

A raw block whose height is lost moves to a new one. A block of blobs does not, because its blobs would then follow later ones of their namespaces. Its requests get 503.
