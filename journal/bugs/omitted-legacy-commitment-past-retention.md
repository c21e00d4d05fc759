# The check of a legacy list passed although it omitted pruned blocks

**Found by** a tester, with real processes. A new gateway on the live gateway's archive discarded valid 43-byte commitments that the list omitted, if their blocks were
pruned before the archive began. The operator would then publish the validity hash of another chain.

**Cause.** The archive's rollup record permits a discard only from its height on, but that bound was applied only if the block was found.

**Fix.** It applies to every 43-byte commitment. The manual also says how to check a list whose oldest blocks are gone.

**Cost.** Without the validity hash or a local record, a gateway now also waits at an invented hash of a pruned height below the archive's record.
It does not list the archive, so it cannot see that another block has that height. That assertion of `TestFailedLookupDoesNotDiscardAnOmittedLegacyCommitment` is now expected to fail.

**Test.** `TestArchivedRollupRecordDoesNotDiscardALegacyCommitmentFromBeforeTheArchive`.
