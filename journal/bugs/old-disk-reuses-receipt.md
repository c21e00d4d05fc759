# An old disk gave a receipt a second time

The tester who checked request histories saw reused receipts after the producer restarted from an old disk. `TestOldDiskDoesNotReuseReceiptThatALaterProcessSent` reproduced it.

The disk showed a block as pending or unacknowledged, and a later process had acknowledged it. The same bytes with a new key joined it and added no block.
`GET /v1/blocks/{height}` also answered from such a block, with `certified: false` and possibly the wrong hash.

A producer that finds the network ahead of its disk now records `old-disk-height`, up to which only a known key joins a block. Joins by content wait until
the start has decided that. The status of a restored block comes from the network (`TestStatusOfRestoredBlockComesFromTheNetwork`), and is 503 while that cannot answer.

After an old disk, a retry without a key adds its block again. Earlier releases ignore the new file.

If no greater height was signed after the backup, the disk and every server were in the same state as after a crash just before the receipt.
Servers now [store which receipts were sent](producer-state-only-on-its-disk.md).
