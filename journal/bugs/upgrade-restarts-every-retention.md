# The upgrade from 680bb75 doubled the disk use of every storage node

- **Found by** a tester of upgrades: 32 shard files before, 59 after.
- **Cause.** Since 2ca817c a joint certificate restarts a block's retention, and after this upgrade relays create one for every retained block.
- **Fix.** It does not restart that of a certified record in an envelope of version 1, whose receipt and verdicts needed no joint certificate.
- **Cost.** None.
- **Test.** `TestJointCertificateDoesNotRenewACertifiedRecordOfVersion1`, seen failing.

## A rewrite lost the version

A lead from reading the code, reproduced at the ledger. A record that gained another fact first, such as the node's own verification, was stored as version 3. After a restart its joint
certificate then restarted the retention. That cost disk space, and lost nothing. Such a record now keeps version 1, which every release reads.
Test, seen failing: `TestRewrittenRecordOfVersion1IsNotRenewedAfterARestart`.
