# The network forgot its pruned height after a rolling disk replacement

**Found by** the operator tester of the last round. Pruned heights "did not exist", and an audit covered 2 to 6 blocks instead of 16.

**Cause.** Catch-up skipped the peers' pruned heights without storing that height. The audit did not replace a height without a block.

**Fix.** A server adopts a pruned height that more than a third of its role report, up to its oldest record. The audit draws further heights.

**Cost.** An audit looks up at most 256 heights for its 16 blocks. If every block is pruned, a server with an empty disk has no head and adopts nothing until the next block.

**Tests.** `TestPrunedHeightSurvivesARollingDiskReplacement`, `TestAuditReplacesHeightsWithoutABlock`.
