# Recovered blocks beyond 256 were never certified again

**Found by** the history tester of the last round. All servers lost 300 blocks, and half of the storage nodes were down while the others rebuilt them.
After they returned, the oldest 41 blocks stayed uncertified, so `dasnet get` could not read them.

**Cause.** A voter keeps 256 pending votes. It dropped the lowest one for each further vote, and nothing cast that again in the same run.

**Fix.** Evicted votes wait in a list, and become pending again from the highest height down as others are decided.

**Cost.** Memory for at most 4,096 waiting votes. An hour of lost blocks is 1,800 at the default rate limit.

**Test.** `TestEvictedVotesAreSentAgainWhenTheQuorumReturns`, seen failing.
