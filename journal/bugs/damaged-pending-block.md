# A damaged pending file lost its key

A tester suspected it from the code, and the tests below reproduced it. The producer abandoned a block whose file was corrupt without asking the servers, which might have certified it.
The retry with its key then added the block again. After a read error the block had no header, so its key matched nothing. A block above a lowered
`max_block_size` held its share of `--max-pending` forever.

Such a block is now suspended. It keeps its height and keys, counts toward no limit, takes its header from the certificate, and is repaired by a submission of the same bytes.
It is abandoned once no server knows its header, or after a quarter of the retention. Until then it counts as pending in the metrics.

Tests: `TestDamagedPendingBlockKeepsItsKeyAndHeight`, `TestUnreadablePendingBlockKeepsItsKeyAndHeight` and `TestPendingBlockAboveLoweredSizeLimitDoesNotDelayOthers`.
