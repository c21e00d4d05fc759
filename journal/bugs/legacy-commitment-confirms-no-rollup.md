# Reading 43-byte commitments does not end the wait at a forged one (open)

**Found by** a tester, after an upgrade from af5d448. The manual said that any earlier valid commitment ends the 503, but only one of version 2 does.

**Cause.** The blocks of af5d448 have no joint certificate, and the upgrade adds the relays' voting keys afterwards. A gateway and servers with other relay keys than the rollup's
serve all of those blocks, and find its first valid commitment of version 2 invalid. Counting the earlier reads would turn this halt into a silent fork.

**Change.** The manual and the error name version 2. The validity hash, or one such commitment, ends the wait.

**Test,** expected to fail: `TestForgedCommitmentIsSkippedAfterOnlyLegacyOnes`.
