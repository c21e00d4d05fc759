# A skip of the backlog was lost with a dead connection

- **Found by** the tester of wallets, with real processes.
- **Symptom.** After a stall, a skip and a network change, the node downloaded all 300 skipped blocks.
- **Cause.** The node still had an entry, so it applied the skip to its stale head.
- **Fix.** If that entry ends before it is heard again, the next entry repeats the skip. A skip leaves an entry that is known not to answer.
- **Cost.** None. If the node still counts as connected at the skip, and that connection resumes, the skip still covers only the heights that were known.
- **Test.** `TestBacklogIsSkippedAlthoughTheEntryHasDiedSilently` and `TestBacklogIsSkippedAlthoughAStalledEntryResumes`, seen failing.
