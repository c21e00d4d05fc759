# An archive accepted `legacy_commitments = "none"` and then refused the correct file

**Found by** the tester of this round's fixes. An archive was filled with the key absent. A gateway then started once with `"none"`, which
`dasnet network create` writes by default. It answered a valid, archived commitment with an empty 200, and recorded `"none"`.

**Cause.** The check allowed every change from an absent value, for the sake of the upgrade.

**Fix.** Only a list may replace an absent value, because it needs a file and a flag. The error also says when to delete the record.

**Cost and limits.** An upgrade with an empty list must delete the `roster` object. An archive without that object cannot know its earlier value,
so there only the validity hash detects a wrong `"none"`. Its objects are the same whether or not the rollup derived a 43-byte commitment.
A [later fix](wrong-network-file-discards-blocks.md#a-safe-default-without-the-hash) answers 503 there.

**Test.** `TestUnpinnedArchiveAcceptsAListButNotNone`.
