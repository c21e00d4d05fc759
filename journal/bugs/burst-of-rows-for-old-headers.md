# Blocks in a burst above the rate limits were rejected late

- **Found by** a tester of the rate limits.
- **Symptom.** 17 mis-encoded headers came one per 2 s, and all their rows after 34 s. The last rejection took 12 to 18 s. So did the last of 16 blocks that came at once. No verdict was wrong.
- **Causes.** A paced header's priority ended after 10 s, although relays had announced it, and a producer could accumulate any number of announced headers.
  And a queued block was not examined before its tokens were due, although it had been charged for them.
- **Fix.** Priority lasts until the block is decoded, and a relay announces only as many undecoded headers as it can decode at once: 24, within its decoder memory.
  A queued block is decoded as soon as it has reserved its tokens, and only a valid one then waits.
  Both allow larger bursts of rejections, so a relay now paces its notices to the quota of light nodes, including those of earlier releases.
- **Cost.** The sustained rate is unchanged. A malicious producer's largest burst of rejections grows from about 21 to about 60, and of valid blocks to about 45.
  After 24 withheld blocks, or 8 of 8 MiB, a relay announces no further uncertified header until one is decoded or pruned, or the relay restarts. Wallets still answer "unknown" for them, but report nothing unasked.
  A queued valid block that is evicted after its check is decoded twice. No format changed.
- **Tests.** `TestAnnouncedBlocksAreRejectedInTimeIfTheirRowsArriveLaterInABurst`, `TestQueuedMisencodedBlockIsRejectedBeforeItsTokensAreDue` and `TestBurstOfNoticesStaysWithinTheQuotaOfALightNode` fail without the fix.
  The first two replace expected failures, with 1 s in place of 10.
- **Still open.** Blocks more than 30 s ahead of the limits wait, and those beyond twice the burst's bytes lose their rows. Some such limit must exist: every rejection costs each server a decoding and each wallet a download,
  and the producer chooses the number of blocks. No honest relay announces them, except that a restart forgets the priority of headers that were announced before it.
  `TestKnownIssueBlockFarAboveTheRateLimitIsRejectedLate` now sends 48 blocks.
