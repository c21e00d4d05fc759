# A wallet called a retained block pruned

**Found by** the developer who made servers [repair blocks below the pruned height](bug-blocks-below-the-pruned-height.md).

**Cause.** A wallet took every height up to its relays' pruned height as pruned, and relays dropped all replies for those heights.

**Fix.** A status already has the relay's lowest record. Between that and the pruned height, a wallet asks its entry for a requested header. If the entry reports none,
the wallet asks its other relays, and calls the height pruned once most agree. A relay forwards replies for such a block only if it has verified the block itself and still retains it.
The evidence for "available" is unchanged: no status counts as a report of retention there, so the forwarding relays alone must include an honest one.

**Cost.** No format changed. While relays keep such a record, `ErrPruned` above it takes two more round trips, standbys learn that requested height,
and `IsPruned` is false there until a request.

**Limit.** A relay with a new disk has not verified the block, and cannot tell it from a pruned head that colluders completed (`TestRenewedBlockCanBeSampledThroughRelaysWithNewDisks`, expected to fail).

**Test.** `TestRenewedBlockBelowAPrunedOneCanBeSampled`, seen failing.
