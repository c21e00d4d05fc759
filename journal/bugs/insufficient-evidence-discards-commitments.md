# A gateway discarded valid commitments on insufficient evidence

**Found by** a tester who read the [safe default](wrong-network-file-discards-blocks.md#a-safe-default-without-the-hash). All cases need a wrong network file and no validity hash.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a relay's key was replaced, a new gateway on an archive of ae93e62 gave an empty 200 for 4 of 6 valid commitments | An archived header counted as proof that the commitment's certificate is forged, but a storage certificate says nothing about relay keys | Only a certificate that no roster accepts is skipped at once: a wrong version, no curve point, or too few signers | `TestArchivedHeaderDoesNotContradictACertificateOfOtherRelayKeys` |
| The other 2 were served, after which the rest would be discarded too | A certificate without the replaced key's vote still verifies, and the archive has its block | A served block confirms the keys only if the servers hold it or have pruned its height | `TestArchivedBlockConfirmsTheKeysOnlyIfServersHadIt` |
| One 503 from S3 made the check of a legacy list discard an omitted line | Every lookup error counted as absence, and the servers' "not found" hid the archive's error | Absence needs both a quorum's and the archive's answer | `TestFailedLookupDoesNotDiscardAnOmittedLegacyCommitment` |

**Cost.** Without the hash and a rollup record, a plausible forged certificate of an existing header waits like any other forgery, and derivation from an archive passes
a forgery only once servers answer. The first read from an archive waits up to 1 s for them.

**Limit.** Servers that keep or prune the old heights under new keys confirm those keys. Only the hash or the archive's `roster` object detects that.
