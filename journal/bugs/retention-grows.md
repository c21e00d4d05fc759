# A node that once had a shorter retention never repaired those blocks

**Found by** the operator tester of the last round. The node was ready with an empty backlog, and failed the audit.

**Cause.** Its pruned height permanently refused those headers.

**Fix.** The ledger stores the retention under which it last pruned. While the current one is longer, it admits the heights above its peers' pruned height. Its own pruned height stays, so it never votes there again.

**Cost.** A new metadata key, which earlier releases ignore. A retention that grew before the upgrade is not detected: empty that data directory.

**Tests.** `TestBlocksAreRepairedAfterTheRetentionGrows`.

## A refilled server made its peers skip the block

A tester of this fix gave three of six storage nodes a short retention, one at a time, and later replaced every disk. The refilled nodes still reported their old
pruned height, so each empty disk skipped and adopted it, and the blocks were lost. Inventories now report the admission floor, which a refill lowers.
`TestRefilledBlockSurvivesARollingDiskReplacement` failed before that.

That fix was incomplete, as the next tester showed, and [was replaced](blocks-below-the-pruned-height.md).
