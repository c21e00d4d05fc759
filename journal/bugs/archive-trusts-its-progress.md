# After a restore, the archive silently lacked blocks

**Found by** the rollup tester of the last round, in three forms: an archive restored from a backup of a running gateway, a store restored under
a running gateway, and restored servers that certified new blocks at heights which the archive had passed. The blocks were lost at the end of their retention, without an error.

**Cause.** The follower believed that every height below its progress was archived, and never looked again.

**Fix.** A sweep lists the retained headers, oldest first, and copies each block whose object is absent. It runs at the start and then periodically.
The follower also waits 3 s instead of 30 s at an unused height, because a gateway that restarted more often never got past it.

**Cost and limits.** Each sweep verifies one certificate and makes one `stat` or HEAD request per retained block: 151,200 for 7 days of 4 s blocks, four times a day.
It does not read objects, so only a read finds a corrupt one. A block that is pruned before the next sweep is still lost.

**Tests,** all seen failing: `TestBlockThatARestoredArchiveLacksIsCopiedAtTheStart`, `TestRunningArchiveCopiesALostObjectAndANewBlockAtAnOldHeight`,
`TestUnusedHeightDoesNotStallAnArchiveThatRestartsOften`.
