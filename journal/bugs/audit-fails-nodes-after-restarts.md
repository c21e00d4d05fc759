# After a restart of most servers, the audit failed the others

- **Found by** the tester of 95b6065, as its regression.
- **Cause.** That commit counted every server with an old disk as evidence that a block is retained. Retention counts running time, so restarted and restored servers keep blocks longer too.
- **Fix.** A third of the servers again suffices to excuse a pruned block. That undoes the detection of a colluding third, which reports exactly the same;
  a false accusation after a plain restart is worse. The excuse for a minority beside new disks stays.
- **Cost.** `TestAuditFailsAColludingThirdThatReportsBlocksAsPruned` and `TestAuditFailsAColludingThirdForBlocksAfterAnUpgrade` are expected failures.
- **Test.** `TestAuditPassesNodesThatPruneBeforeARestartedMajority`, seen failing.
