# A producer process that could not start locked out one that could

**Found by** a tester of 75a57bb: a process with an empty disk had nine links, but one of those servers had not caught up. The process with the disk got no link.

**Cause.** The decision to yield counted links, not answers. A process that `checkReportedHeads` holds back, even one with a backup, kept its links in the same way:
on real processes, the one with the current disk was not ready after 70 s. With the fix it was after 32 s.

**Fix.** Whatever the reason, a process yields to another if it is still starting 30 s after its links became a witness quorum. The timer
restarts with each new quorum. If it ran from the start of the process, two blocked ones would take each other's links without either having time to start.

**Cost.** Two blocked processes alternate, so either may become the producer when the servers return. A single process is unaffected.

**Tests.** `TestProducerProcessThatCannotStartDespiteItsLinksReleasesItsServers`, `TestBlockedProducerProcessesAlternateUntilOneHasStarted`.
