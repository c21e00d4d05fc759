# A lagging archive skipped a block that outlived higher ones

**Found by** the tester of this round's fixes, by reading. It reproduced in a package test.

**Cause.** The follower skips a pruned range by bisection. Since retention starts at a late certificate or receipt, that range can contain retained blocks.

**Fix.** It first asks all servers for the lowest certified height above the pruned one, and the bisection stays below that. Without a quorum it skips one height.

**Cost.** One request to each server per pruned range.

**Test.** `TestFollowerArchivesBlocksThatOutliveHigherOnes`.

## It still skipped a pending height

That request listed only certified headers. Its reply now begins with the server's lowest header, certified or not, and the height joins those that are retried.
Readers of earlier releases ignore that entry. `TestLaggingArchiveRetriesAPendingHeightAmongPrunedOnes` failed before.

## With one silent server it never caught up with pruning

A tester suspected this from the code. Each lookup of a pruned height waited for the silent server, and by the end of the bisection the next heights were pruned too.
A new or lagging archive thus followed the pruned height, and lost blocks that the network had kept for a whole retention period after its start. Waiting 30 s for an old unused height also lost the blocks above it.

The one request to all servers now gives the whole range, without bisection. After it, up to 32 further absent heights go to the retry queue without a lookup. A failed copy is as slow, and is
followed by the same step. A follower that lags by 64 blocks does not wait for an absent height. Those 32 heights are logged, but not counted as errors. `TestLaggingArchiveOvertakesPruning` failed in both forms.
