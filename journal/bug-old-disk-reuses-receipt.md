# An old disk gave a receipt a second time

The tester who checked request histories saw reused receipts after the producer restarted from an old disk. `TestOldDiskDoesNotReuseReceiptThatALaterProcessSent` reproduced it.

The disk showed a block as pending or unacknowledged, and a later process had acknowledged it. The same bytes with a new key joined it and added no block.
`GET /v1/blocks/{height}` also answered from such a block, with `certified: false` and possibly the wrong hash.

A producer that finds the network ahead of its disk now records `old-disk-height`, up to which only a known key joins a block. Joins by content wait until
the start has decided that. The status of a restored block comes from the network (`TestStatusOfRestoredBlockComesFromTheNetwork`), and is 503 while that cannot answer.

After an old disk, a retry without a key adds its block again. Earlier releases ignore the new file.

One case remains. If no greater height was signed after the backup, the disk and every server are in the same state as after a crash just before the receipt,
where the same bytes must join. No rule in the producer can satisfy both. The servers would have to store which receipts were sent.
`TestOldDiskAtTheNetworkHeightDoesNotReuseReceipt` is expected to fail.
