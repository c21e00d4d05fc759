# A slow relay keeps its subscribers

- **Found by** the built-in scenario `relays-cpu-throttled` (item 21), which failed 2 of 2 runs at ae93e62 on an idle 32-core machine.
- **Symptom.** With 3 of 21 relays at 2% of a core, the p99 stayed between 1.4 and 2.3 s for as long as the fault lasted. The limit is 2 s.
- **Cause.** Those relays met most deadlines of 1.25 s. A miss excluded one for 6 s, during which nobody timed it, so it rarely had the repeated fault
  that dismisses its subscribers. Its subscribers trailed their standbys by less than the 2.5 s at which they leave.
- **State.** Open. `TestRelayThatTrailsOnConsecutiveBlocksDismissesItsSubscribers` is expected to fail.

## The attempt that was undone

Commit 965fd08 excluded a peer whose push trailed half of the exits by 600 ms on two consecutive blocks, outside a grace period. A second version also
required that at most one other push arrived in the last 400 ms of that time, so that only outliers count. The scenario passed 7 of 7 runs with the first and 6 of 6 with the second.

But `churn` with 100 storage nodes, 32 relays, 25,000 light nodes and 8 MiB every 4 s, which about saturates 16 cores, missed blocks:

| Code | Runs that violated `no-block-missed` |
|---|---|
| ae93e62 | 0 of 2 |
| Without the rule | 0 of 2 |
| First version | 2 of 3 |
| Second version | 3 of 3 |

The runs are few, and the relays' CPU time varied from 27 to 43 s per block. The likely mechanism, which was not traced, is that the dismissal of
a busy relay's subscribers overloads the others. A missed block is worse than a p99 of 2.3 s, so the rule is out. A next attempt should move subscribers gradually.
