# The scrub starved the copies of new blocks

- **Found by** a tester of the [scrub](damaged-archive-object-is-kept.md), with MinIO limited to 1.4 times the block rate for reads and writes together.
  The lag grew to 33 s of a retention of 40 s, and an outage of 15 s then lost 24 of 150 blocks.
- **Cause.** The scrub read regardless of the copies, and took nearly half of a saturated store.
- **Fix.** It starts no read while a new block is copied, or while a retry or a sweep works through a backlog. Those two pause it only after their first success,
  so a height that always fails cannot stop it. The condition is idle time, not a lag of 0, so a busy gateway still scrubs.
- **Cost.** A store with little spare throughput is scrubbed too slowly to reach every block. A read that has started still competes with copies.
- **Test**, seen failing: `TestScrubUsesOnlyTheThroughputThatCopiesLeave`.
