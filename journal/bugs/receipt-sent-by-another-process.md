# A producer gave a receipt without asking what other processes had sent

| Found by | Trigger | Result |
|---|---|---|
| A tester | A backup has an unsent receipt. It expires, its key gets a new block, and the backup is restored | The key got the old height: two receipts |
| A tester | A replaced process gets the same bytes under a new key while it is disconnected | The new key got a receipt that was already sent |
| Review | A resumed process assigns the same bytes to the same height as its replacement did, so no server refuses the reservation | The same |
| Review | A key joins a block while the delivered records of other keys are being stored | It had a receipt but no record, so a lost disk added its block twice |
| Review | A key has a sent receipt and a greater height that was only reserved | An empty disk chose the greater one |

**Cause.** The producer consulted the servers' records only at its start and at some joins, and otherwise trusted its own list of a block's keys.

**Fix.** The check is now at the one place that every receipt passes, `saveDelivery`. The delivered records decide which keys a sent receipt has,
and each key has its own delivered record before its first receipt.

**Cost.** One more round trip to the storage nodes, without an fsync, before each first receipt and before a keyed retry of a block without one.
A repeated receipt needs a witness quorum if the producer's copy of its record is missing, as after a power loss or an upgrade.
A key that joined after a failed delivery gets a block of its own if the producer then restarts. No format changed.

**Tests.** All in `internal/node/producer/deliveries_test.go`. Each failed without the fix.
