# The check of a restored block discarded or gave the wrong receipts

A tester suspected from the code that `checkRestoredBlock` discards a delivered receipt if a losing header has its height. That needed the lost flag of
[the reused receipt](receipt-reused-after-crash.md), or a delivery during the lookup. The removal now tests the flag under the lock.

Two more faults were beside it. A repeated receipt waited for a witness quorum again, so a known key got 503 while servers were down. It is now answered from disk.
And a restored block that the servers had pruned got a first receipt. It is now abandoned, so the retry is a new block. Neither fix has a cost.

Tests: `TestDeliveredReceiptIsKeptDespiteAConflictingHeader` and `TestRestoredBlockThatWasPrunedGetsNoReceipt`.
