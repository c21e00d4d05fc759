# A recovered key's block was certified at two heights

A tester retried a key whose reserved height was over 32 below the head, while the storage nodes were partitioned. After three dispersals the producer
concluded that they refused the height, and moved the block. They had voted, and the votes combined after the partition.

A header that servers know is now abandoned only where storage nodes stop voting: at a pruned height, or 4,096 below the head. Its key has expired by then.

**Test:** `TestRecoveredBlockKeepsItsHeightWhileItsVotesCanStillCombine`.
