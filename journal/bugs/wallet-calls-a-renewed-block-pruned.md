# A wallet called a retained block pruned

**Found by** the developer who made servers [repair blocks below the pruned height](blocks-below-the-pruned-height.md).

**Cause.** A wallet took every height up to its relays' pruned height as pruned, and relays dropped all replies for those heights.

**Fix.** A status already has the relay's lowest record. Between that and the pruned height, a wallet asks its entry for a requested header. If the entry reports none,
the wallet asks its other relays, and calls the height pruned once most agree. A relay forwards replies for such a block only if it has verified the block itself and still retains it.
The evidence for "available" is unchanged: no status counts as a report of retention there, so the forwarding relays alone must include an honest one.

**Cost.** No format changed. While relays keep such a record, `ErrPruned` above it takes two more round trips, standbys learn that requested height,
and `IsPruned` is false there until a request.

**Relays with new disks** have not verified the block. They now forward it if two thirds of the storage nodes list it below their pruned height, which none does for a pruned head.
A relay's own record also turned out to be [no evidence of retention](block-renewed-only-on-relays.md).

**Wallets of earlier releases** still call the block pruned, and servers cannot fix that. Such a wallet samples height h only if most of its relays report a pruned height below h.
It counts each such report as evidence of retention for every higher block too, and those are pruned, so the lower report would help colluders to a wrong "available".
Relays have since refused those wallets, whose light link has an earlier version.

**Tests,** seen failing: `TestRenewedBlockBelowAPrunedOneCanBeSampled` and `TestRenewedBlockCanBeSampledThroughRelaysWithNewDisks`.
