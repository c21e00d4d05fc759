# After a restart, a receipt whose delivery had failed counts as sent (open)

- **Found by** the tester of 73a6a71, with unwritable reservations on five of twelve servers.
- **Cause.** The times of the producer's own delivered records are only in memory. The next process takes such a record for a receipt that another process has sent.
- **Not attempted.** Store those times with the unsent receipt, before the record leaves.
- **Test.** `TestRetryAfterARestartGetsAReceiptWhoseDeliveryFailedOnAMinority` is expected to fail.
