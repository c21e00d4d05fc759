# An overload prevented the rejection certificate that would have ended it

**Found by** reading the code for the cause of an overload that did not drain: `large-fraud-proofs-at-rate-limit` with 50,000 light nodes.

**Cause.** A relay discarded a rejection vote that took more than 2 s. While servers were that late, no certificate could form. Every light node then
fell back to the 1.1 MB proof, 55 GB per block, which kept the servers late. A hidden root was not rejected at all.

**Fix.** A relay waits 30 s for a vote, and has one request per server outstanding, so lateness adds no requests.

**Cost.** None measured. A request that a server never answers is repeated after 30 s instead of in the next round.

**Test.** `TestRejectionIsCertifiedWhileVotesTakeSeconds` (relay) fails without the fix.
