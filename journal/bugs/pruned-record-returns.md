# A record that arrived while it was pruned stayed for a second retention period

**Found by** intermittent failures of the new `TestEmptyDiskFetchesRecordsBelowThePrunedHeightBeforeReady`.

**Cause.** A commit deleted the record before the pruned height rose in memory. In between, anti-entropy fetched it from a peer as a new one. That server
then listed a block that nobody had, and passed it to empty disks.

**Fix.** The pruned height rises inside the transaction. If that then fails, expired records stay below it until the next commit.

**Test.** `TestHeaderThatArrivesWhileItIsPrunedGetsNoNewRetention`, seen failing.
