# A slow relay kept its subscribers

- **Found by** the built-in scenario `relays-cpu-throttled` (item 21), which failed 2 of 2 runs at ae93e62 on an idle 32-core machine.
- **Symptom.** With 3 of 21 relays at 2% of a core, the p99 stayed between 1.4 and 2.3 s for as long as the fault lasted. The limit is 2 s.
- **Cause.** Those relays met most deadlines of 1.25 s. A miss excluded one for 6 s, during which nobody timed it, so it rarely had the repeated fault
  that dismisses its subscribers. Its subscribers trailed their standbys by less than the 2.5 s at which they leave.
- **Fix.** A middle also times excluded peers. One whose push trails half of the exits by 600 ms on two consecutive blocks is excluded as after a repeated fault.
  The first late push must have arrived, so that one stall does not count twice. Nothing counts in a grace period, and at most a third are excluded.
- **Result.** 4 of 4 runs pass. From the third block of the fault on, the worst p99 was 1,152 ms, and from the fourth 297 ms.
- **Cost.** An honest relay that always receives blocks 600 ms later than the median relay carries no circuits most of the time.
- **Test.** `TestRelayThatTrailsOnConsecutiveBlocksDismissesItsSubscribers`, seen failing.
