# A relay whose fsync stalled kept every block in memory

- **Found by** a tester of [the fsync of the shard cache](relay-cache-not-fsynced.md), which caused it.
- **Symptom.** After 40 blocks of 2 MiB the relay had 40 blocked goroutines and 466 MiB instead of 204.
- **Cause.** `OnBlock` waited for the fsync while it held the extended square. Fetches of old shards and missed blocks waited for it too.
- **Fix.** One background task fsyncs the written files, from a queue of 4,096 keys. Writes that stall themselves hold at most 128 MiB of blocks.
  Beyond either bound the relay counts `shard_cache_write_failed`.
- **Cost.** The fsyncs of a burst run one after another, so its last block is durable later. No vote or reply ever depended on them.
- **Test.** `TestStalledDiskBlocksABoundedNumberOfCacheWrites`, which fails if `runWrite` calls the fsync.
