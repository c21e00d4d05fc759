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

## A lost height

A raw block whose height is lost moves to a new one. A block of blobs does not, because its blobs would then follow later ones of their namespaces. Its requests get 503.
