# A late receipt relied on an old certificate

A tester found two faults of a block that was certified long before its first receipt.

- The storage nodes were restored from backups in between. A retry got 200, although no server had a shard, because witnesses confirm only the header.
  A late receipt now needs a quorum of storage nodes to claim shards, and a retry disperses its bytes again if they do not.
- The servers had pruned the block before the producer learned of its certificate. Retries got 503 for another retention period.
  The producer now abandons the block once the servers that have not refused it as pruned are no witness quorum, which a lying third of each role cannot cause.

**Cost.** One more round trip before a receipt that takes over 2 s, and up to 1 s before a retry disperses again.

**Tests.** `internal/node/producer/late_receipt_test.go`, and `TestConfirmationReportsAPrunedBlockOnceNoWitnessQuorumCanHaveIt`.
