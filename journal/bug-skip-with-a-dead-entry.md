# A skip of the backlog was lost with a dead connection

- **Found by** the tester of wallets, with real processes.
- **Symptom.** After a stall, a skip and a network change, the node downloaded all 300 skipped blocks.
- **Cause.** The node still had an entry, so it applied the skip to its stale head.
- **Fix.** If that entry ends before it is heard again, the next entry repeats the skip.
- **Cost.** None. If the stalled connection itself resumes before the node has left it, the skip still covers only the heights that were known.
- **Test.** `TestBacklogIsSkippedAlthoughTheEntryHasDiedSilently`, seen failing.
