# An audit failed nodes that had pruned on time

**Found by** the rollup tester of the last round, after replacing two thirds of all disks.

**Cause.** A new disk starts a new retention window for every block. The audit took the median pruned height, which such servers then set.

**First fix.** A third of the servers could excuse a block in the older half of the heights. That let a colluding third hide those blocks at any time,
and the false failure remained with over two thirds of the disks new.

**Fix.** A server that starts with an empty ledger stores the head at which it caught up, and reports it. Its retention of a block up to that height is no evidence
against others. In the older half, a node may lack a block if it and half of the remaining servers report it pruned.

**Cost.** A new request and the file `join-height`, which earlier releases ignore.

**Limits.** Liars pass while they are as many as the honest servers with old disks (`TestAuditFailsAColludingThirdBesideAThirdWithNewDisks`, expected to fail).
Headers have no time, and passing a record's age to the new disk was not tried. Disks without a join height caused [a regression](audit-unknown-join-height.md).

**Tests,** all seen failing: `TestAuditPassesNodesThatPruneBeforeAMajorityWithNewDisks`, `TestAuditPassesTheLastNodeWithItsOriginalDisk` and `TestAuditFailsAColludingThirdThatReportsBlocksAsPruned`.
