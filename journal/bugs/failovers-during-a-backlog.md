# Nodes left one honest entry after another during a backlog

- **Found by** reading, after `churn` collapsed on a saturated machine.
- **Cause.** A node that joins or fails over needs blocks that its standbys delivered before the backlog began. It took that as evidence against its entry, and
  left it every 7 to 12 s. Each move discarded the queued replies and requested them again, which prolonged the backlog.
- **Fix.** A standby counts once it has delivered the head as of the start of the delay.
- **Cost.** During a backlog, an entry that omits an earlier block keeps the node until the standbys have caught up with that head.
- **Not changed.** If no block follows, standbys have delivered the head, and only the doubling timeout limits the moves.
- **Test.** `TestNodeThatFailsOverIntoABacklogKeepsItsNewEntry`, which failed with another entry and 21 circuits in six blocks.
