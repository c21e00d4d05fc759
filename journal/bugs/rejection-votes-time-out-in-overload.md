# Late votes prevented the rejection certificate

**Found by** reading the code for the cause of an overload that did not drain: `large-fraud-proofs-at-rate-limit` with 50,000 light nodes.

**Cause.** A relay discarded a rejection vote that took more than 2 s. While servers were that late, no certificate could form. Every light node then
fell back to the 1.1 MB proof, 55 GB per block, which kept the servers late. A hidden root was not rejected at all.

**Fix.** A relay waits 30 s for a vote, and has one request per server outstanding, so lateness adds no requests.

**Cost.** None measured. A request that a server never answers is repeated after 30 s instead of in the next round.

**Test.** `TestRejectionIsCertifiedWhileVotesTakeSeconds` (relay) fails without the fix.

**This did not end that overload.** The loop above is from reading the code and from simulation. With the fix, the scenario [still ran out of memory](series-of-misencoded-blocks.md) with 25,000 light nodes on 16 cores.
