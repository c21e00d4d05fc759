# Six headers of a height kept a seventh from being rejected

**Found by** reading the documented exceptions to P3.

**Cause.** A server keeps six undecided headers per height, and dropped the rows of any other. One row of each of six blocks therefore shielded a mis-encoded one.

**Fix.** A server collects and decodes such a block without a record. A fraud proof or a rejection certificate then stores the header, in a slot for rejected ones.
A valid block is discarded without a vote, as before. The rate limits on received and decoded blocks apply as usual.

**Cost.** The further headers of a flood now take tokens and decoder memory, as headers of other heights always did. No format changed.

**Still open.** Four rejected headers, or six if they came first, fill a height. Every wallet has then rejected a block of that height, and no honest relay announces a further one.
An inventory page and a wallet's memory need some bound per height, so a larger one would only move the threshold.

**Tests.** `TestMisencodedBlocksAreRejectedAtAHeightFullOfUndecidedHeaders` (relay) replaces the expected failure, with 1 s in place of 10.
`TestValidBlockOfAFullHeightLeavesNoStateUntilItIsCertified` (dispersal) guards the bound. `TestKnownIssueHeaderOfAHeightWithSixRejectedOnesIsNotRejected` is expected to fail.
