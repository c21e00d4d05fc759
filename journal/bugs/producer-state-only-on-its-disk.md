# Keys, sent receipts and the next height existed only in one producer

The documents and a user's issue listed three faults with this cause:

- After the loss of the producer's disk, a retry with its key added the block twice.
- Restored from a backup after which no block was added, the producer gave a new key a receipt that it had already sent.
- A process that resumed after a second one had replaced it published other headers of used heights.

## Fix

Servers store signed reservations: one before a header is published, and one before a receipt is sent.
A retry whose key is only known from them binds its bytes to the reserved height again. The code for restored blocks then does the rest, whether
the block was certified, reached no server, or lost its height.

The height is still bound on disk first, so a 503 names it during an outage. The reservation needs only the quorum of a certificate, so it
stops no block that could be certified. A lease per process was the alternative, but a process can pause between checking its lease and sending.

## Cost

- One round trip and one fsync at storage nodes before each dispersal, and again before each receipt. A file of up to 1.3 MB per node.
- While fewer than two thirds of the storage nodes answer, no header is announced, and a 503 has no `Dasnet-Header`.
  `TestDevnetAttributesBlockWhoseReceiptWasLost` therefore loses the replies of a third of the storage nodes instead of all.
- A height that was reserved but not dispersed when the disk was lost stays unused, unless its key is retried. It was signed twice before.
- A start with an empty disk reads up to 666 kB from each storage node.
- Keys that were used before the servers' upgrade were [not protected](keys-of-earlier-releases-were-not-reserved.md). Earlier releases ignore the file.

Tests: `TestKeySurvivesTheLossOfTheProducersDisk`, `TestOldDiskAtTheNetworkHeightDoesNotReuseReceipt` and `TestReplacedProducerProcessSignsNoUsedHeight`,
which were expected failures, and the others in `internal/node/producer/reservation_test.go`.

Servers with old disks were [a separate bug](reservations-lost-with-old-disks.md).
