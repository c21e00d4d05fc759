# A slow relay keeps its subscribers

- **Found by** the built-in scenario `relays-cpu-throttled` (item 21), which failed 2 of 2 runs at ae93e62 on an idle 32-core machine.
- **Symptom.** With 3 of 21 relays at 2% of a core, the p99 stayed between 1.4 and 2.3 s for as long as the fault lasted. The limit is 2 s.
- **Cause.** Those relays met most deadlines of 1.25 s. A miss excluded one for 6 s, during which nobody timed it, so it rarely had the repeated fault
  that dismisses its subscribers. Its subscribers trailed their standbys by less than the 2.5 s at which they leave.
- **Fix.** Relays exclude a peer whose push trails half of the exits by 600 ms on two consecutive blocks, so it dismisses its subscribers.
  The rule is suspended in a grace period, for a minute after any link ends, and for a new peer until its first timely push or for a minute.
- **Cost.** A slow relay is unused for at least a minute. A faulty relay can suspend the rule by reconnecting every minute, which restores the old latency.
- **Test.** `TestRelayThatTrailsOnConsecutiveBlocksDismissesItsSubscribers`, formerly an expected failure.

## The first attempt, which was undone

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
a busy relay's subscribers overloads the others. A missed block is worse than a p99 of 2.3 s, so 289bb9f removed the rule.

That inference was weak. With the present rule, which logs each exclusion, the same `churn` missed blocks in 3 of 3 runs without a single exclusion
(two of them also ran out of memory beside other jobs). The run needs 77 core-s per block where 64 exist, so it depends on the host. The suspension stays, because a failover does add work.
