# `soak` reported a restarted relay as a leak

- **Found by** `soak` at b8b32ba: the median goroutines of relay-4 rose from 293 to 359, and its descriptors alike. Every other check passed.
- **Cause.** The check was wrong. That relay restarts every 9 minutes, and its wallets return within 5, as documented. Each of its three processes
  peaked at about 400 goroutines, like the relays that never restart. The middle third contained more of the ramps than the last.
- **Fix.** For a node that restarts in the measured thirds, `flat-resources` compares the p90, with the same tolerance. The scenario is unchanged,
  and the same recorded history now passes.
- **Tests.** `TestReturnToTheLevelBeforeARestartIsNoLeak`, `TestGrowthAboveTheLevelBeforeARestartIsALeak`.
