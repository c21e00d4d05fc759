# After a long restore, wallets skipped reused heights that reached their old head at once

- **Found by** a tester of the fix for reused heights, with a backup that lacked one block, and with a burst.
- **Cause.** The confirmation needed a majority of heads below the old head *after* the first reused block.
- **Fix.** Each connection remembers the heights that its relay lacked at its greeting. A majority of those confirms too, and gives the first height.
- **Cost.** If the producer skipped heights after the restore, these count in `backlog` until they are reported unused.
- **Test.** `TestNodeFollowsReusedHeightsThatReachItsOldHeadAtOnce`, seen failing.
- **Open.** Without records, a node cannot tell a block that was replaced while it was offline from the one that it sampled: `TestNodeFollowsHeightsThatWereReusedWhileItWasOffline`.
  A fix would store the hash of the last pruned block, and compare it after each connection.
