# Monitoring miscounted the relays' votes

**Found by** the operator tester of the last round. `dasnet_quorum_margin` was positive without a relay quorum. `dasnet status` showed 0 votes for every relay under a file of version 3.

**Cause.** The margin and `CheckRelayQuorum` counted non-voting relays. The status ignored that it could not verify joint certificates.

**Fix.** Both count only voters. The status marks the votes as unknown.

**Cost.** None.

**Tests.** `TestQuorumMarginOmitsNonVotingRelays`, `TestStatusMarksRelayVotesThatItCannotVerify`.
