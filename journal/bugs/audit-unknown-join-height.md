# The audit counted an unknown join height as an old disk

**Found by** the author of 95b6065, which introduced it. With half to two thirds of the disks new, and filled by an earlier release or restarted
before they were ready, `dasnet audit` failed honest nodes for blocks that they had pruned on time.

**Cause.** The join height 0 meant both "present since the first block" and "unknown".

**Fix.** A server stores and reports bounds. For a ledger without the file they are 0 and the current head, so it counts as old for later blocks.
Within the bounds, or without a reply, the rule of 91f097f applies: a third of all servers excuses the block.
Ignoring such servers altogether would let one liar pass in a network that has just been upgraded.

**Cost.** The file and the reply have version 2; version 1 was never released and counts as unknown. Every server writes the file once.

**Limits,** both as in 91f097f, and both ending one retention period after the upgrade or restart. Nothing in the reports separates these two cases:

- Over two thirds of such disks still fail honest nodes (`TestAuditPassesTheLastOriginalDiskBesideDisksWithoutAJoinHeight`, expected to fail).
- A colluding third hides blocks from before the upgrade (`TestAuditFailsAColludingThirdForBlocksBeforeAnUpgrade`, expected to fail).

**Tests.** `TestAuditPassesNodesBesideNewDisksWithoutAJoinHeight`, seen failing, and `TestAuditFailsAColludingThirdForBlocksAfterAnUpgrade`.
