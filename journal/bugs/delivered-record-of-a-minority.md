# A receipt could be sent although only one server had its delivered record

A tester suspected it from the code, and the test reproduced it. A producer that crashed while it stored a delivered record fetched that record at its next start,
and took the local copy as proof of a witness quorum. After a loss of its disk, the receipt could then look unsent, and go to another key.

**Fix.** The new file `deliveries-v1` has only the records that a witness quorum confirmed to this disk's producer.
**Cost.** Up to 1.3 MB. The first retry of any other receipt, including those from before the upgrade, needs a witness quorum.

**Test:** `TestDeliveredRecordOfAMinorityIsStoredAgainBeforeTheReceipt`.
