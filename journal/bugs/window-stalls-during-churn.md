# The exit's window stalled during churn

- **Found by** reading the report of `churn` with 25,000 light nodes: exits pushed blocks up to 24 s after their submission, although they had verified them after 2 s.
- **Cause.** A block left the window once half of the middles owed no reply for it. Joining nodes request recent blocks all the time, so some reply was always owed.
  Each block then stayed for the timeout of 4 s, on a clock that stops while the relay is late, which is slower than blocks arrive. Every waiting block held its square, and the window had no limit for those.
- **Fix.** Only circuits that preceded the certificate count. At most 8 blocks wait.
- **Cost.** The replies of new circuits, and the pushes beyond 8 waiting blocks, are bounded only by the exit's quotas and the send queues.
- **Tests.** `TestNewCircuitsDoNotKeepABlockInTheWindow` and `TestWindowBoundsTheWaitingBlocks`, both seen failing.
- **Still open.** With this fix and [that for failovers](failovers-during-a-backlog.md), the same run on 16 cores missed blocks in 1 of 2 runs, and its p99 failed in both.
  The one that collapsed needed 78 core-s per block where 64 exist, and its exits were as late as before. So the runs do not show that this loop caused the collapse.
