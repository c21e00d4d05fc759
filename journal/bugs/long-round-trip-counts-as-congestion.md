# A long round trip counts as congestion

- **Found by** a tester of c8bd90b, in one run of real wallets behind a delaying proxy.
- **Symptom.** With a round trip of 1.6 s and unlimited bandwidth, 140 of 200 missed blocks were left after 50 s. The wallet of ae93e62 needed 15 s for all.
- **Cause.** The catch-up's window grew only for replies within 1.5 s of their request, including the round trip, so it stayed at 4 heights.
- **Fix.** The node subtracts the time that the entry took to accept its subscription, up to 2.5 s.
- **Cost.** A subscription on a congested link overstates the round trip, so up to 2.5 s more data may precede a new block.
- **Test.** `TestLongRoundTripDoesNotCountAsCongestion`, which left the same 140 blocks without the fix.
