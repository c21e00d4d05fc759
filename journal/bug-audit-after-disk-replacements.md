# An audit failed nodes that had pruned on time

**Found by** the rollup tester of the last round, after replacing two thirds of all disks.

**Cause.** A new disk starts a new retention window for every block. The audit took the median pruned height, which such servers then set.

**Fix.** A node may lack a block if it and a third of the servers report that height pruned, and the height is in the older half, since no window is more than doubled.

**Cost and limits.** A colluding third can now hide the older half of its own blocks. With over two thirds of the disks new, the false failure remains
(`TestAuditPassesTheLastNodeWithItsOriginalDisk`, expected to fail).
Headers have no time, so an auditor cannot tell that from a minority with a short retention. Passing a record's age to the new disk would fix both, needs a new message, and was not tried.

**Test.** `TestAuditPassesNodesThatPruneBeforeAMajorityWithNewDisks`, seen failing.
