# Requests for absent blocks delayed other requests at long round trips

- **Found by** a tester of [the requests' window](requests-delay-new-blocks.md), which caused it: at a round trip of 1 s, 40 absent hashes delayed a request by 17 s instead of 7 s.
- **Cause.** An unanswered query held one of two slots for a round trip.
- **Fix.** Each ignored query adds a slot, up to 4, until a block is found. That needs a shortest round trip above 400 ms:
  without this condition, 6 absent hashes before 42 heights made new blocks 14 intervals late on a slow link.
- **Cost.** After absent blocks at such a round trip, 6 downloads can start at once instead of 2. Above about 1 s, the rate stays below five per second.
- **Tests.** `TestRequestsForAbsentBlocksDoNotFillTheWindowOfASlowEntry` was the expected failure. `TestRequestsForAbsentBlocksDoNotWidenTheWindowOfASlowLink`.
