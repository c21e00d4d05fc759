# A retry that waited for its height got a second receipt

A tester queued retries at a replaced producer process that had no links. The process looked up each key, then waited for the rate limit, and reconnected
during that wait. It skipped the heights of its replacement, but did not look up the key again.

It now repeats the lookup after the wait, and checks the servers' keys before a reservation if it has detected another process even later.

**Test:** `TestRetryThatWaitsForItsHeightDuringAReconnectionDoesNotDuplicateItsKey`.
