# A pending skip of the backlog was lost at a restart, or repeated in a takeover

Testers found both by reading the code. Only memory held a skip until the node had an entry. In the browser the tabs held a copy, which only
a verdict or a change of the mode cleared, so a takeover after a connection without a verdict skipped again.

**Fix.** The new key `skip` holds it, and the tabs no longer do. Earlier releases ignore the key.
**Cost.** Two writes per skip without a connection. A tab that is killed between a skip and that write makes the next one catch up.
**Tests.** `TestPendingSkipOfTheBacklogSurvivesARestart`, `TestCompletedSkipIsNotRepeatedAfterARestart`, `TestPauseAndCloseStoreTheSkipOfAPausedNode`, web/test/server.test.js.

**Gaps that the fix's tester found.** A skip on silently dead connections, or in on-demand mode, was not stored, because the key followed only
`shouldSkipBacklog`. A stored skip outlived a session of an earlier release, and then dropped a later backlog. A skip directly before `Pause` also
skipped the blocks of the pause. Now the key follows `isSkipPending`, and version 2 of its value names the highest followed block.
A node that stops within 400 ms of a skip on dead connections cannot tell them from working ones, and catches up.
Tests, seen failing: `TestRestartRepeatsOnlyAPendingSkip`, `TestSkipDirectlyBeforeAPauseSparesItsBlocks`.

**A paused node** must not take its lock in the background, so it lost a skip at a kill. `SkipBacklog` and `SetOnDemand` now write it before they return,
and so wait for the store during a pause. `TestSkipOfAPausedNodeSurvivesACrash` was the expected failure.
If the store is in use then, every later `Pause` repeats the write: `TestPauseStoresASkipAfterALockConflict`.

**A cleared browser database** got the progress without a pending skip, so the next start caught up. A lead from reading the code, reproduced in Chromium with an offline node.
Copying `skip` would not help, because its value names a block record that is gone. The new database now gets no progress until the skip ends, and a start without one begins at the head.
That costs one more put per skip. Test, seen failing: "gives a cleared database no progress to catch up from while a skip is pending".

**After another node had used the store**, a tester found that write void: its value named the paused node's memory, and the next start compares it with the store.
The node now reloads first, and accounts for a raised first height, pruned records and a consumed key. That costs two more reads per resume.
Test, seen failing in all three cases: `TestSkipOfAPausedNodeSurvivesACrashAfterAnotherNodeUsedItsStore`.
While another process holds the lock, no write is safe, so a kill loses the skip. The status reports that when the call returns, which the test of the conflict now checks.

**A `Pause` while a resumed node waited for its lock** wrote into the other node's store, or forgot a queued skip, as a tester showed. Its writes now wait for the lock.
Test, seen failing: `TestPauseOfANodeThatWaitsForItsStorePostponesItsWrites`.
