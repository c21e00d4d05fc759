# The network forgot its pruned height after a rolling disk replacement

**Found by** the operator tester of the last round. Pruned heights "did not exist", and an audit covered 2 to 6 blocks instead of 16.

**Cause.** Catch-up skipped the peers' pruned heights without storing that height. The audit did not replace a height without a block.

**Fix.** A server adopts a pruned height that more than a third of its role report, up to its oldest record. The audit draws further heights.

**Cost.** An audit looks up at most 256 heights for its 16 blocks.

**Tests.** `TestPrunedHeightSurvivesARollingDiskReplacement`, `TestAuditReplacesHeightsWithoutABlock`.

## An idle network still forgot it

A tester read this from the code, and a package test confirmed it. If every block was pruned, an empty disk had no head, which capped what it adopted. After a rolling replacement
with the producer down, pruned heights "did not exist" and were open to a second block. With the producer up, its latest certificate reached each empty disk, and the storage nodes then tried to repair that
pruned block for a whole retention period.

A server now adopts the height, also as its head, up to a head that more than a third of the other role report, so that one role alone cannot make it refuse every header.
It takes that head as one retention period old. A certificate without shard roots at that height does not stop it.

Tests, both seen failing: `TestPrunedHeightOfAnIdleNetworkSurvivesARollingDiskReplacement`, `TestPrunedHeadLeavesNoRepairBacklogAfterARollingDiskReplacement`.
