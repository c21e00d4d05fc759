# Two certified headers of a height shared one expected reply

- **Found by** the review of the relays' design.
- **Cause.** A circuit had one bit per height. The reply for one header cleared it, so a missing reply for the other never became a dummy, and the light node did not retry on another path.
- **Fix.** A circuit holds a keyed 32-bit hash of each header that it awaits.
- **Cost.** About 50 bytes per circuit at entries and middles, and 4 more per awaited old block.
- **Test.** `TestEachCertifiedHeaderOfAHeightHasItsOwnDeadline`, seen failing for recent and for old blocks.
