# Lost blocks that an offer with a certificate does not save

**Found by** the developer who [added certificates to offers](offers-without-certificates.md), which left four cases open without an attempt.

## Fixed: a lowered `max_block_size`

Servers refused a larger lost block above their head if its offer had no certificate. They now admit every offer, store the block and serve it by hash. Storage nodes still give it no vote.

**Cost.** A malicious producer can make servers store an uncertified block above the limit at any height, within the rate limits and the recovery allowance. It could already do so up to the head.

**Tests,** seen failing: `TestOfferWithoutACertificateIsAdmittedAboveALoweredMaxBlockSize` and the extended `TestBlockAboveMaxBlockSizeAtASkippedHeightIsCertifiedOnlyIfItWasBefore`.

## Open

Wallets are anonymous, so the producer can offer its own headers and upload their cells. Without a certificate, those inputs equal a lost block's.

| Expected failure | Attempt and result | Why no variant works |
|---|---|---|
| `TestOfferWithoutACertificateIsRecoveredAtAFullHeight` | Exempting offers from the limit per height passes it, but fails `TestHeaderFloodIsBoundedAndDoesNotExcludeABlock` and `TestConcurrentHeadersDoNotExceedTheLimitOfAHeight` | With any limit k, the producer offers k blocks first. With eviction, it offers them afterwards |
| `TestProducerContinuesAboveAnOfferWithoutACertificateAfterRestartingFromHeightOne` | Reporting every offer passes it, but fails `TestBlocksAreStoredAgainAfterTheProducerHasRestartedFromHeightOne` and `TestServerThatMissedManyBlocksReportsNoDistantOffer`: the producer would continue at a height that servers refuse | Raising their limit too lets one header at the highest height end the chain. Erased disks know no bound between the two |
| `TestLostBlockIsCertifiedAgainAfterItsHeightWasReused` | Letting a returned certificate override the certified sibling changes nothing, because the signing record refuses a second vote at a height | Both blocks have a receipt for one height, and a read by height returns one block. A second certificate would only make that answer depend on the server |
