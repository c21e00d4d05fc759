# Six headers of a height kept a seventh from being rejected

**Found by** reading the documented exceptions to P3.

**Cause.** A server keeps six undecided headers per height, and dropped the rows of any other. One row of each of six blocks therefore shielded a mis-encoded one.

**Fix.** A server collects and decodes such a block without a record. A fraud proof or a rejection certificate then stores the header, in a slot for rejected ones.
A valid block is discarded without a vote, as before. The rate limits on received and decoded blocks apply as usual.

**Cost.** The further headers of a flood now take tokens and decoder memory, as headers of other heights always did. No format changed.

**Tests.** `TestMisencodedBlocksAreRejectedAtAHeightFullOfUndecidedHeaders` (relay) replaces the expected failure, with 1 s in place of 10.
`TestValidBlockOfAFullHeightLeavesNoStateUntilItIsCertified` (dispersal) guards the bound.

## Rejected headers filled a height too

**Symptom.** After four to six rejected headers, no further one of that height was rejected. Wallets stopped at 16.

**Cause.** Lists by height have a bounded length and must include the certified headers, so every stored header needed a slot.

**Fix.** Further rejected headers go to a second database that is read only by hash. The rate limits and the retention bound it, as they bound rejections at distinct heights.
A greeting adds the relay's last 64 broadcasts, so a wallet that connects during one misses nothing. That also covers the newest frauds after more than 512 uncertified headers.
A wallet charges such headers to the connection's quota, and they take no slot of a certified one.

**Cost.** A new database after such an attack, which earlier releases ignore. Anti-entropy does not repair it, so a relay repeats those of its last broadcasts on each new link (`TestReturningRelayLearnsTheRejectionsOfAFullHeight`).
That list was only in memory, so greetings omitted them after a restart of all relays. A starting relay now fills it with the newest 64 records of that database, by its expiry index (`TestRestartedRelaysGreetWithTheRejectionsOfAFullHeight`, which fails without that). Wallets of earlier releases still stop at 16.

**Tests.** `TestRejectedHeadersDoNotFillAHeight` replaces the expected failure. It, `TestRejectedHeaderOfAFullHeightIsListedOnlyOnceItIsCertified` and `TestRejectedHeadersOfOneHeightAreBoundedAndExcludeNoCertifiedOne` fail without the fix.
