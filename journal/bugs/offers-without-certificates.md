# Servers could not tell a lost block from any header that the producer signs

**Found by** the developers who fixed the other faults of offers, from reading.

**Symptoms**, after servers had lost their ledgers:

- Four other headers of a lost block's height kept it out for good.
- A producer that had restarted from height 1 stayed there, because servers hid the offered heights from it.
- A lost block above the head and a lowered `max_block_size` was refused. A new block above that limit got a certificate at a skipped height.

**Cause.** An offer was only a signed header, so every limit against the producer applied to it, and every exemption for it served the producer too.

**Fix.** A light node stores the joint certificate and offers it. Such a header passes every limit except retention, raises the height limit, reserves its height
against other headers, and is recovered with the certified class. Storage nodes give no first vote to a block above `max_block_size`, at any height.

| Choice | Reason |
|---|---|
| Servers keep the certificate in memory, not in the ledger | It shows that the block was stored, not that it is. In the ledger it would make readers and Alt-DA callers take a missing block as stored, and give a reused height two blocks. Votes after the rebuild create a new one. If all servers restart, light nodes offer it again |
| A full record holds it in 4 of k nodes, in place of a cell | Seven cells of an 8 MiB block leave 1 of 4,064 bytes. The fewest nodes that can rebuild a block include k/2 with a certificate |
| A revision within link version 5 | A new version locks out released wallets, and an unknown message ends the connection to a released relay |
| A full table drops the lowest height | Old certificates are public, so a token bucket could be emptied by replaying them |

**Cost.** Block records have version 4. An earlier release deletes them and samples those blocks again. Nodes keep 0.2% fewer cells of an 8 MiB block, and at most 3.6% fewer of the smallest squares.
An offer grows from 182 to 312 bytes with 264 servers, and a connection's first subscription by 43 bytes. While a block lacks its new certificate, each server sends two messages of up to 20 KB per second.
A relay [bounds its verifications of forged certificates](forged-offers-exclude-valid-ones.md).

**What remains.** A block that is certified at a lost height before any light node returns keeps that height, and the lost block is readable only by hash: no server knew better, and a receipt cannot be revoked.
Blocks that only nodes of earlier releases hold have two of the old limits. [The attempts](offers-of-earlier-releases.md) explain why.

**Tests.** `TestBlockIsRecoveredAfterTheProducerHasOfferedOtherHeadersOfItsHeight`, `TestProducerContinuesAboveHeadersOfferedAfterItHasRestartedFromHeightOne` and
`TestLostBlockAboveTheHeadAndALoweredMaxBlockSizeIsAdmitted`, whose honest offers now carry the certificate. `TestLightNodeIsCalledForALostBlockWhoseHeightTheProducerHasFilled` uses a real light node.
Also `TestBlockAboveMaxBlockSizeAtASkippedHeightIsCertifiedOnlyIfItWasBefore`, `TestReturnedCertificateReservesItsHeightButCertifiesNothing` and `TestForgedCertificatesAreRefusedAndTheirVerificationsAreBounded`.
