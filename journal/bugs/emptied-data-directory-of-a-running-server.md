# A server kept running after its data directory was emptied

**Found by** a tester of the upgrade steps, which said to empty a directory without saying to stop the server.

**Symptom.** The server reported ready, repaired only the blocks that it had held, and confirmed headers into an unlinked ledger that its next restart would lose.

**Cause.** Writes to an unlinked file succeed, and nothing compared the open files with their paths.

**Fix.** Every server checks each second that `LOCK` and, if it has one, `ledger` are still what it opened, and exits after three failed checks in a row. Only an absent path or
another inode counts, not an I/O error. `ledger` is checked too, because a supervisor can restart the server while the deletion is still in progress.

**Cost.** Up to four `stat` calls per second. What the server confirms in those 3 s is lost with the rest, as if its disk had failed 3 s later. The deletion of single other files is not detected.

**Tests.** `TestRunFailsAfterTheDataDirectoryIsDeleted`, seen failing, and `TestOnlyAnUnlinkedPathStopsAServer`.
