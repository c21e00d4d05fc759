# A late third and a starved third suspended all deadlines

- **Found by** the review of the relays' design.
- **Cause.** Lateness of most relays on every block renewed the grace period forever. No relay was excluded, a missing reply ended only after 45 s, and no watch was answered,
  so a faulty entry kept its nodes. A lasting overload had the same effect.
- **Fix.** A relay cannot tell this from a backlog, so the period stays on. But it extends a push's deadline by only about five times the lateness,
  and an entry's deadline and each report of a delivery by twice that. With equal extensions, the entry's deadline preceded that of an honest middle.
- **Cost.** In a lasting backlog, a relay that takes over about seven times as long as the median one is excluded.
- **Old blocks** were [fixed later](grace-period-holds-old-blocks.md).
- **Test.** `TestLateThirdAndStarvedThirdDoNotSuspendDeadlinesAndWatches`, seen failing for both the deadline and the delivered height.
