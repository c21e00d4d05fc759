# Relays did not fsync their cached shards

**Found by** reading the documented limits of P1. If all storage nodes collude, the honest relays' caches are the only copy on servers after 60 s.

**How it showed.** It was not seen in a run. A power loss of relays could drop whatever the kernel had not written yet, usually the last 30 s.

**Fix.** Relays open their shard store with `Sync`. The write still follows the vote and the push, so a slow or failed disk delays no verdict
of that block. A power loss between the vote and the fsync still loses that relay's shards of the block.

**Cost.** One fsync of a file and its directory per block and relay.

**Test.** `TestShardCacheIsFsyncedAndAFailureDelaysNoVerdict`.
