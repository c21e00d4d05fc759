# The producer started on another roster's data directory

**Found by** the operator tester of the last round. One start under another epoch deleted the pending blocks.

**Cause.** The producer stored no roster digest, and took the other header hash for corruption. The fix for damaged pending files had already ended the deletion.

**Fix.** The producer checks and stores the servers' `roster-digest` file. Without the file it verifies its newest receipt.

**Cost.** One more file, which earlier releases ignore.

**Tests.** `TestProducerRefusesADataDirectoryOfAnotherEpoch`.
