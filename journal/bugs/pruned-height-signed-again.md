# A pruned height was signed again

A tester suspected it from the code, and the test below reproduced it. After an idle period longer than the retention, no server has a header, and only their
unauthenticated heads remain. The producer believed a head that over a third of the storage nodes reported. A start quorum guarantees only one server that knows it,
so a producer with an empty disk, beside a third of storage down and a third empty, signed height 1 again.

Believing a single report would let one server push the height out of every window. Instead, a server that reports a head above the chosen height no longer counts
toward the start quorum, so a liar is as harmless as a server that is down. One storage node and half of the relays now also establish a head.

The start waits in that case until more servers return, or until the producer gets its disk back. Servers that became current after the pruning do not learn the head, so a start quorum of
only such servers is still deceived. That is the case of lost disks in [two blocks at one height](two-blocks-at-one-height.md).

Tests: `TestPrunedHeightIsNotSignedAgain` and `TestFalseHeadsOfAThirdOfEachRoleNeitherStopNorMisleadTheStart`.
