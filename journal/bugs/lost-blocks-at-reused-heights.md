# Lost blocks were not recovered once the producer had used their heights again

A tester saw it once: every disk was erased while the light nodes slept, the producer began at height 1, and the original blocks never returned.

It had three causes. Light nodes [did not offer](lost-heights-below-the-head.md) heights below the new head. Servers refused offers more than 16 above it,
which also lost every block after the restore of a backup that was older than the light nodes' retention. And storage nodes did not store a block whose height had another certified header.

Servers now admit an hour of offers at any height in each run, and storage nodes store every block that they verify. They do not vote above the height limit, because that vote
would occupy the signing record's slot of a lower height and stop the producer there. Nor do they report such a header to a starting producer.

A block whose height was used again, or that stays far above the head, gets no new certificate and is readable only by its hash. A second certificate would give readers two blocks for one height.

Cost: storage nodes also store the blocks that lose a contested height, within the block rate limits. A malicious producer can add an hour of headers to each tip that servers exchange.

Tests: `TestBlocksAreStoredAgainAfterTheProducerHasRestartedFromHeightOne` and `TestBlocksFarAboveTheHeadOfABackupAreCertifiedAgain`.
