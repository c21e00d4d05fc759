# A receipt was given twice after a crash

Two testers found it independently. After a SIGKILL of the producer within 500 ms of a receipt, the same bytes with a new key got the old
height and no block, and the acknowledged height read `certified: false`.

The flag "delivered" reached the disk only with the pruner's next pass. The next process restored the block as pending, and let the new key join it.
The pruner had a second window: it deleted an expired receipt before its block file, and synced neither.

The producer now writes the receipt, marked as delivered, before it replies, and answers 503 if it cannot. It deletes a receipt only after the
deletion of its block file is durable.

A receipt costs two more fsyncs of latency, and needs a writable disk. A crash between that write and the reply counts as a reply that was lost on the way,
so a retry without a key adds the block again. No format changed.

Tests: `TestDeliveredReceiptIsNotReusedAfterCrash`, `TestReceiptOutlivesItsBlockFile` and `TestReceiptIsNotDeliveredUntilItIsOnDisk`.
