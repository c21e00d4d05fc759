# After a burst, the audit failed nodes that had pruned on time

- **Found by** a tester. On real processes: six blocks at once, a retention of 40 s, and new disks on four of six servers of each role. The other two storage nodes failed for heights 4 to 6. Plain restarts did the same.
- **Cause.** The [excuses](audit-after-disk-replacements.md) for a pruned block applied only in the older half of the heights, which assumes a steady block rate.
- **Fix.** The excuse beside new disks applies at every height. That for a third of the servers applies in the newer half too, unless more servers have kept the block without a restart.
  A restart raises the upper bound of the join height, which had no other use.
- **Cost.** No encoding changed. Liars that could hide the older half of the blocks from before those replacements or restarts can now hide all of those.
  Later blocks are as protected as before (`TestAuditFailsAColludingThirdForNewBlocksAfterARestart`).
- **Limit.** After restarts of over two thirds of the servers, the rest still fail (`TestAuditPassesTheLastNodeThatWasNotRestarted`, expected to fail).
  Their reports equal those of one liar after a rolling restart, because headers have no time. A tester showed the same after an outage of 9 of 12 servers.
  Dropping the requirement of a third would pass them, but also any single node that has discarded every block from before a rolling upgrade.
- **Test.** `TestAuditPassesNodesThatPrunedABurstBeforeTheMajority`, seen failing.
