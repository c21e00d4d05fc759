# Mis-encoded blocks beyond the height window were never rejected

**Found by** the sampling tester (N9, `misencoded_after_uncertified_run.py`). The stale head was a lead from reading the code.

**Symptom.** After 32 mis-encoded or withheld blocks in a row, no node rejected a further one, and valid blocks stayed unavailable.

**Cause.** Servers refused an uncertified header more than 32 above the head, and only a certificate advances the head.

**Fix.** The limit of an uncertified header now grows by one per minimum block interval since the head advanced, like that of a certified
header and like the light node's. A producer within the rate limit therefore never reaches it. Advancing it with rejected heights was
not chosen: withheld blocks would still fill the window, and a producer could raise it faster than the certified limit.

The same limit had a second fault. It measures the head's age from the time at which the server learned it, so a server that first
learned a stale head refused the actual one until most relays reported it, or for one block interval per missing height. A header with a joint
certificate is now admitted at any height, as light nodes already do. Half of the relays have applied the limit to it.

**Cost.** The tip that servers compare each second can grow to its cap of 4,096 summaries (168 KB) while a producer certifies nothing.
The header rate limits still bound the ledger. Both quorums together can now move the servers' head to any height; they could already move the light nodes'.

**Tests.** `TestMisencodedBlockIsRejectedAfterAWindowOfUncertifiedHeights` (relay) and `TestServersWithAStaleHeadAcceptAJointCertificateAtAnyHeight` (dispersal) fail without the fix.

**The same mistake in the light node.** A node that started during a long uncertified run took the head as new, and ignored evidence more than 64 heights above it.
Each connection now has a quota for such rejections, 128 and one per block interval, so a colluding relay uses up only its own.
`TestNodeThatStartedDuringALongUncertifiedRunRejects` (sampler) fails without that.
