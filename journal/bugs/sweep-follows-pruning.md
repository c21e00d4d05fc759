# With a silent server, a sweep of the archive copied nothing

**Found by** a tester, who paused one storage node while an archive lacked its oldest retained blocks. Almost all of them were lost.

**Cause.** A list that starts at a pruned height waits 1 s for the silent server, by when its first block is pruned. The sweep abandoned the list at that failure and asked again.

**Fix.** After a failure, the sweep takes the next list from its highest block down.

**Cost.** The oldest blocks of that list are copied last.

**Test.** `TestSweepOvertakesPruningWhileAServerIsSilent`.

**The same mistake in the follower.** It relied on jitter to escape, and a tester's run on a busy machine still lost new blocks: a failed copy waits 3 s for the silent server, and the next
lowest block was pruned during its copy again. It now also continues from the highest block of the next list (`TestFollowerOvertakesPruningThatInterruptsEveryCopyOfTheLowestBlock`).

**An outage of the store** made a sweep queue archived blocks as missing, and later log them as lost. It now waits for the store (`TestSweepDuringAnOutageCallsNoArchivedBlockMissing`).
