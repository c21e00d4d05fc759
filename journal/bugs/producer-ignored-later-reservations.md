# A producer ignored the reservations of a process that ran after it

A tester of the reservations found two cases, with a restored disk or a paused process.

- A keyed block was bound to a height on disk, but not reserved. Another process certified it at another height. The first one then certified it again, and the key had two receipts.
- A certified block had no receipt. Another process sent it. The first one then gave the same receipt to a new key with the same bytes.

The local state took precedence over the servers' records. The producer now lists them before a late reservation, and before a submission joins a block only by its bytes.

**Cost:** one round trip to the storage nodes in those cases. A submission that arrives while no storage quorum is connected still joins by the local state.

**Tests:** `TestUnreservedBlockOfAnOldDiskDoesNotDuplicateItsKey`, `TestReconnectedProcessDoesNotDuplicateAKey`, `TestReceiptThatAnotherProcessSentIsNotReused`.
