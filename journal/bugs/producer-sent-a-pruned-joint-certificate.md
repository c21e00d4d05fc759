# The producer sent the joint certificate of a pruned block

**Found by** a tester of 75a57bb, as a regression of bd42fb6. With fewer than 8 blocks per retention period, a server with a replaced disk
made a pruned block "currently unavailable" for another period.

**Cause.** The producer replaced its joint certificate only every 8 heights, and sent it on each new link whatever its age.

**Fix.** It stores the time, and omits an expired certificate unless that is of its latest block, whose header it sends anyway. Expiry alone would
bring back the halt that bd42fb6 fixed, so it also replaces a certificate that is a minute old once there is a newer block.

**Cost.** One more small file, and at most one more lookup a minute. A producer that stopped within a minute of its last block, and stays
down for a whole retention period together with the servers, has no joint certificate to send.

**Tests.** `TestEmptyServerGetsNoPrunedJointCertificateFromTheProducer`, `TestJointCertificateAdvancesAnOldHeadAfterAnIdleRetentionPeriod`.
