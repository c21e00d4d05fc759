# The upgrade from 680bb75 doubled the disk use of every storage node

- **Found by** a tester of upgrades: 32 shard files before, 59 after.
- **Cause.** Since 2ca817c a joint certificate restarts a block's retention, and after this upgrade relays create one for every retained block.
- **Fix.** It does not restart that of a certified record in an envelope of version 1, whose receipt and verdicts needed no joint certificate.
- **Cost.** None.
- **Test.** `TestJointCertificateDoesNotRenewACertifiedRecordOfVersion1`, seen failing.
