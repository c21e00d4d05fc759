# After a short pause, a wallet stayed with a dead entry for up to 50 s

- **Found by** a tester, as a lead: wallets that had been paused for 19 s lacked verdicts after one relay stalled. ae93e62 behaves the same.
- **Cause.** A pause of under 30 s counted as a late step. For four times its length, the node then extended each deadline of its entry by 20 s, in case of unread data.
  The wait for the entry's fraud proof was extended too.
- **Fix.** A node without connections has no unread data, so a gap then counts as no lateness.
- **Cost.** None.
- **What remains.** The tester's scenario, with 300 ms between relays, still ends with missing verdicts. The cause is not traced. From reading, slow relays look like a slow link,
  so the catch-up's window falls to one height, and blocks with failed circuits wait in their backoff. `TestCatchUpThroughSlowRelaysEndsDespiteAPausedOne` is expected to fail.
- **Test.** `TestBriefSuspensionDoesNotDelayALaterFailover`, seen failing.
