# A restarted producer skipped the keys of its replacement

A tester of the reservations found a retry that added its block twice. A start listed the servers' records from the first undelivered height
of its local copy, and ignored heights that the copy lacked. It now starts before the first gap too.

**Cost:** after an unused height, a start downloads up to all 5,120 records from each server of its quorum. **Test:** `TestRestartFetchesTheKeysOfSkippedHeights`.
