# After a restart, a receipt whose delivery had failed counted as sent

**Found by** the tester of 73a6a71, with unwritable reservations on five of twelve servers. A retry without a key added the block twice,
and so did one with a key after a quarter of the retention.

| Cause | Fix | Test |
|---|---|---|
| The times of the producer's own delivered records were only in memory, so the next process took them for another's receipt | The unsent receipt stores them, before the 503 | `TestRetryAfterARestartGetsAReceiptWhoseDeliveryFailedOnAMinority` |
| The receipt was marked as sent on disk during the whole wait for the servers. With a client that retries, nearly every crash fell into that wait | The producer first waits until a witness quorum has written the undelivered records | `TestCrashWhileTooFewServersCanWriteLeavesTheReceiptUnsent` |
| That wait passed where only `write` failed, because servers skipped known records (found by the next tester) | A server writes a known undelivered record again | `TestRepeatedReservationFailsIfItsSlotCannotBeWritten` |
| Servers kept the time of the first delivered record, so after a disk loss a key aged from a failed delivery | A later record replaces it | `TestKeyOfALostDiskAgesFromItsReceiptNotFromAFailedDelivery` |

**Rejected.** Storing the time with an unsent receipt before the record leaves: a backup from that moment would ignore the record of a delivery that
succeeded, and reuse a sent receipt. Only times of deliveries that have failed reach the disk, and every sent receipt has a record with another time
(`TestBackupWithAFailedDeliveryDoesNotReuseASentReceipt`).

**Cost.** One more round trip to the storage nodes per receipt, with a write and an fsync, and 250 ms more if a third of them are stalled. A receipt with a failed delivery has version 2, which earlier releases delete, so a retry after a rollback adds the block twice (`TestReceiptWithAFailedDeliveryIsReadableAfterARollback`, expected to fail; no fix attempted).

**Limits.** A crash between marking a receipt and its reply still counts as a lost reply. That interval is long only if servers fail within it.
Servers of earlier releases keep the first time. If a witness quorum of them holds a failed record, a backup with that time can miss the later receipt and reuse it.
This fix introduced that case (`TestBackupWithAFailedDeliveryDoesNotReuseASentReceiptDuringAnUpgrade`, expected to fail).
