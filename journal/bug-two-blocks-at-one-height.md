# Two blocks at one height (partly fixed)

The documents listed three limits of "one block per height".

## An available block without a receipt

Its height was known only to its signers, and a start quorum could miss them all: a third of the storage nodes down, and old disks in a third of each role.

**Fix.** A reservation now needs a witness quorum, like a receipt, so every start finds the height of every dispersed header
(`TestHeightOfABlockWithoutAReceiptIsNotSignedAgain`).

**Cost.** Without a witness quorum no new block is dispersed. Such a block could get a verdict before, but no receipt. With a third of the storage nodes
down, relays also fsync each reservation, and if those nodes are stalled instead, each dispersal starts 250 ms later.
Tests that needed a certificate without a receipt now begin their fault after the reservation.

**Open.** A malicious producer skips the reservation (`TestMaliciousProducerGetsNoSecondCertificateBesideOldDisks`). To the servers, that run is a restart with
4 of 6 storage nodes and 5 of 6 relays, which must succeed. A fix takes over five sixths of the relays for every start, or two thirds for every verdict.

## A lying server, and the loss of every disk

Both are subtests of `TestCertifiedHeightIsNotSignedAgain`, which is expected to fail.
