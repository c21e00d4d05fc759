# A node with two silent connections needed 10 s for an honest block

**Found by** the lead, in 1 of 2 runs of `slow-fraud-proofs` after its gap was restored to 8 s.

**Symptom.** 6 of 500 nodes took 10.0 to 10.3 s for block 7, against a limit of 4 s on the p99.

**Cause.** Block 7 appears at the moment at which the attack ends, so the colluders sometimes drop it. With six relays a node has three connections,
and for about 1.5% of the nodes the entry and one standby are both silent. The word of the one honest standby counted half, so the node waited 5 s.
After 4 s the entry delivered block 8, whose verdict ended the delay of block 7. A new delay began 0.5 to 1 s later, and took another 5 s.
The scenario's timeline in the sampler's simulation gave 9.6 to 9.9 s for such nodes, and 2.5 s with one silent connection.
No node moved from one colluder to the other, which had been the first guess.

**Fix.** The entry counts as the second standby while it has ignored a poll for 2.5 s, or claims to have delivered the height. A lying standby can cause
neither. The same simulation now gives 2.5 s, also if the attack continues for 8 s.
On an overloaded machine block 8 still arrived within that time, and 8 nodes needed 10 s. So the verdict of another block no longer ends the delay
of a block that a standby has delivered.

**Cost.** While all relays stall, one lying standby that shows a certified block causes a failover after 2.5 s instead of 5 s.

**Not changed.** An entry that answers polls and reports a backlog still gets 5 s from a single standby.
An honest entry under load looks the same.

**Tests.** `TestLaterVerdictDoesNotRestartTheTimeoutOfAnOmittedBlock` fails without the second part.
`TestOneStandbySufficesOnlyIfTheEntryConfirmsItsDelay`. Its cases with a silent entry and with a claimed delivery fail without the fix.
