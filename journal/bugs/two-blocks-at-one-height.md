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
The fix left to try is an incarnation in the store reply.

## A server that falsely claims to be current

With a third of each role down, one such server makes restored storage nodes current, and the producer took their answers as a start quorum.

**Fix.** A producer whose disk has no height knows that it may have lost one. It now needs a quorum that rests on no claim (`TestEmptyDiskDoesNotRelyOnCurrentServers`).

**Cost.** With an empty producer disk and a third of each role down, the producer waits for one more server.
A tester found that such a process then kept its links from one that had a disk. It now yields them (`TestProducerProcessThatCannotStartReleasesItsServers`).

**Open.** A backup looks like the intact disk after a crash, and a producer crash with a third of each role down must not halt the rollup. An attempt to require
the stronger quorum at least for a disk that is behind the servers failed `TestOldDisksOfProducerAndStorageNodesWaitForRelays`, which holds that promise,
and left a backup of the previous height exposed anyway.

## The loss of every disk

If no light node returns the header in time, no reachable node has the information, and the network looks new.
This case and the previous one are subtests of `TestCertifiedHeightIsNotSignedAgain` that are expected to fail. Its original lying case, with an empty producer disk, passes: no height is assigned.
