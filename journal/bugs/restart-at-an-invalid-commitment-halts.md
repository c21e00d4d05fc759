# A gateway's restart just before an invalid commitment halted the rollup

**Found by** a tester, and a review of the [safe default](wrong-network-file-discards-blocks.md#a-safe-default-without-the-hash), which introduced it.
An op-node without the validity hash, as the manual of ae93e62 configures it, got 503 until an operator acted.

**Cause.** Only a writable archive remembered that a valid commitment had been served, and op-node repeats only the request at which it waits.

**Fix.** The gateway also writes a local record before its first reply with a block, in the state directory that the systemd unit of ae93e62 already provides, or in the user's
cache directory. There is one file per listen address, so gateways of two rollups on one host do not confirm each other's files. A restart then changes no answer.
The archive's record gained a height. The 43-byte form of a block from that height on cannot be an omitted line of the legacy list, so a new gateway skips it too.

**Cost.** A file of 77 bytes. A gateway that has served one rollup now also discards another's commitments after a restart, as it did with an archive.

**What remains.** A gateway without a record cannot tell a forgery from a valid commitment under a wrong file, so it waits at a first one
(`TestForgedFirstCommitmentIsSkippedWithoutAValidityHash`). So does a new one at the 43-byte form of an existing block below the archive's recorded height, which is how a legacy list is checked.

**Test.** `TestGatewayWithoutAnArchiveSkipsAnInvalidCommitmentAfterARestart`, and `TestRestartedProducerSkipsAnInvalidCommitment` for the producer, whose record is in its data directory.

**Changed tests.** The safe default added a read of a valid commitment to `TestInvalidCommitmentStaysEmptyWhateverServersKnow` and `TestLegacyCommitmentsFollowThePinnedList`.
Their earlier versions required an empty 200 from a new gateway for the unlisted 43-byte form of an existing block. `TestLegacyCommitmentThatOperatorsOmittedIsNotDiscarded` forbids that
for the same request in the same state, so both cannot pass. The halt is the lesser fault: it is visible and one request ends it, while the fork is silent.

`TestInvalidFirstCommitmentStaysEmptyWhateverServersKnow` and `TestFirstLegacyCommitmentsFollowThePinnedList` restore the earlier assertions on a new gateway.
All pass with the validity hash. Without it, those on a 43-byte commitment that servers cannot contradict are expected to fail, and the others pass.
