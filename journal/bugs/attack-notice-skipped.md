# The devnet skipped colluders whose link was closed

**Found by** a review of the tests that had been loosened.

**Cause.** The malicious producer sent its notice only to connected colluders, and ignored a link that closed during the request. A scenario could then pass although
some colluders never attacked.

**Fix.** The producer retries for 20 s, and then records a failure, which fails the run. It skips only a server that the scenario itself has stopped.

**Cost.** A scenario that partitions a colluder from the producer delays the attacked block until the partition heals.

**Test.** `TestNoticeSkipsOnlyServersThatTheScenarioHasStopped` (adversary) fails without the fix.
