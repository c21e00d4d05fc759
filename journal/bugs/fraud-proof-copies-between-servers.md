# Overloaded servers downloaded a fraud proof from all other servers

**Found by** reading the code for the cause of the overload in `large-fraud-proofs-at-rate-limit`, and then by counting bytes in a simulation.

**Cause.** A server asked twice as many announcers for a proof every 200 ms. If answers took 1.6 s, it asked all 263, and each queued a private copy.
With 1.1 MB proofs that is up to 76 GB per block, which made the next answers later still. A proof that the rate limit refused was requested from all announcers too, and verified each time.

**Fix.** Each announcer has a random rank, and its own round trip sets the length of the rounds that precede its request. Slow honest announcers therefore wait for the first one,
and a faulty one cannot delay the request to another. A refusal suspends the pull for 1 s.

**Cost.** After a false notice, a lone honest announcer among 263 waits up to 9 rounds of 200 ms or three round trips. That was the worst case before, with rounds of 200 ms, and is now the usual one.
Servers draw their ranks independently, and the first to get the proof announces it to all relays. A proof over the rate limit may come 1 to 2 s later. No format changed.

**Tests** (dispersal). Without the fix, `TestSlowAnswersDoNotMultiplyTheCopiesOfAFraudProof` counts 17 copies from 17 announcers instead of 1,
and `TestRefusedFraudProofIsNotRequestedFromEveryAnnouncer` 24. `TestFalseAnnouncersDelayAFraudProofOnlyBriefly` guards the deadline.
