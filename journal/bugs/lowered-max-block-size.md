# A lowered `max_block_size` made certified blocks invalid

**Found by** the tester of the rollup interfaces, with real processes.

**Symptom.** After the limit was lowered below a retained block, `dasnet verify` called a valid proof invalid, `dasnet get` failed, the
archive stalled without an error, and the producer never became ready.

**Cause.** `Header.Verify` compared the block length with the current limit. Readers, light nodes, catch-up between servers and the check of
a data directory all call it, on certified headers too.

**Fix.** `Header.Verify` checks only the format's bound of 32 MiB. The limit is now one of a server's admission rules, and a refusal does not
count as misbehaviour, since operators change the file node by node. It applies to headers without a certificate above the head. The byte bucket
had the same mistake: it never admitted a block above a lowered `burst_size`. Such a block now takes a full bucket and leaves a debt.

**Cost.** Light nodes offer lost headers without certificates, so servers cannot tell them from new ones. A malicious producer can therefore
exceed the limit at a height that it skipped, within the rate limits and 32 MiB. A block above the lowered limit that lies above the head of
servers restored from a backup is not recovered until the limit is raised again. Offers that carry the joint certificate would remove both costs, but
change the light store and the light messages, and were not built.

**Tests.** `TestBlockAboveALoweredMaxBlockSizeIsFound`, `TestRangeProofStaysValidAboveALoweredMaxBlockSize`,
`TestMaxBlockSizeAppliesOnlyToNewBlocks`, `TestBlockAboveALoweredBurstSizeIsAdmittedAndCharged`. Expected to fail:
`TestLostBlockAboveTheHeadAndALoweredMaxBlockSizeIsAdmitted`.
