# An interrupted catch-up was dropped

- **Found by** the tester of the clients, from the lead on `pruneExpiredBlocks`. A node with 400 missed blocks sampled the newest and was stopped for longer than
  its retention. `first_height` jumped from 1 to 402, and 398 heights never got a verdict.
- **Cause.** A catch-up starts with the newest block, so that block expires first, and its expiry raises `first_height` past the whole backlog.
- **Fix.** Blocks above a height that awaits a verdict do not expire while the node is offline, in its first minute online, or within a minute of a verdict on an old block.
  A height that never gets a verdict thus cannot stop pruning on a connected node, and it counts only within 21,600 of the head.
- **Cost.** A node keeps records beyond its retention, at most those of 21,600 heights.
- **Tests.** `TestInterruptedCatchUpOutlastsTheRetention`, seen failing, and `TestHeightWithoutAVerdictDoesNotStopPruning` for the bound.
