# Relays that missed a late receipt pruned its block early

**Found by** a tester, on real processes.

**Symptom.** Two of six relays were cut off during a receipt that came 30 s late, with a retention of 40 s. 26 s later no wallet of 30 said "available", and four said "pruned".

**Cause.** The producer sent the renewal once, to connected relays, and anti-entropy does not carry renewals.

**Fix.** The producer queues the request for each relay that did not answer, and repeats it each second for one retention period. Relays are unchanged, and a malicious producer
could always send these requests, so [the check against the storage nodes' pruning](block-renewed-only-on-relays.md) covers the relay's longer window.

**Cost.** No format changed. Such a relay prunes later by the time that it was cut off, and polls the storage nodes faster meanwhile.

**Limit.** The queue is in memory and holds 256 requests, and a relay that has already pruned the record refuses it (`TestRelayThatIsCutOffUntilItPrunesRetainsARenewedBlock`, expected to fail).
These options were considered, not built:

| Option | Objection |
|---|---|
| The receipt waits for the relays | A third of them may be down, and that third suffices for the symptom |
| Relays prune only after the storage nodes | It changes the pruning of every block, and a partitioned relay's ledger needs another bound |
| A relay lowers its pruned height if storage nodes retain the block | Storage nodes with new disks or stale reports would lower it too, which risks a wrong "available" |

**Test.** `TestRelaysThatMissALateReceiptRetainItsBlockAsLongAsTheStorageNodes`, seen failing.
