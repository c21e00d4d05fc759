# A lagging archive skipped a block that outlived higher ones

**Found by** the tester of this round's fixes, by reading. It reproduced in a package test.

**Cause.** The follower skips a pruned range by bisection. Since retention starts at a late certificate or receipt, that range can contain retained blocks.

**Fix.** It first asks all servers for the lowest certified height above the pruned one, and the bisection stays below that. Without a quorum it skips one height.

**Cost and limits.** One request to each server per pruned range. A height in that range that is not yet certified is still skipped, and archived only when it is read.
That takes a block that stays pending for the whole retention of a higher one. A fix needs a request that lists uncertified headers, and was not tried
(`TestLaggingArchiveRetriesAPendingHeightAmongPrunedOnes`, expected to fail).

**Test.** `TestFollowerArchivesBlocksThatOutliveHigherOnes`.
