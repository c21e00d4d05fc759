# A producer process that could not start locked out one that could

**Found by** a tester of 75a57bb: a process with an empty disk had nine links, but one of those servers had not caught up. The process with the disk got no link.

**Cause.** The decision to yield counted links, not answers. A process that `checkReportedHeads` holds back, even one with a backup, kept its links in the same way:
on real processes, the one with the current disk was not ready after 70 s. With the fix it was after 32 s.

**Fix.** Whatever the reason, a process yields to another if it is still starting 30 s after its links became a witness quorum. The timer
restarts with each new quorum. If it ran from the start of the process, two blocked ones would take each other's links without either having time to start.

**Cost.** Two blocked processes alternate, so either may become the producer when the servers return. A single process is unaffected.

**Regression**, found by its tester. Only a new witness quorum renewed an expired timer, so after an outage every process yielded for good, and the links stayed split.
The expiry now ends 20 s after the loss of the quorum, and a timer that had not expired by that loss never does. In 52 simulated outages of 9+9 and 18+18, one of two or three processes had
all links within 20 s, against up to 436 s before. A given one of three waited up to 381 s for its turn, because the order is random.

**Tests.** `TestBlockedProducerProcessesConvergeWhenServersReturn`, `TestProducerProcessThatCannotStartDespiteItsLinksReleasesItsServers`, `TestBlockedProducerProcessesAlternateUntilOneHasStarted`.
