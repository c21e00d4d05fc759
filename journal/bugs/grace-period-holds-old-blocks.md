# A lasting grace period held the replies for old blocks, and its extension collapsed periodically

- **Found by** the author of [the fix for recent blocks](endless-grace-period.md), as its remainder. The test for it then showed the second fault.
- **First cause.** The timeout of old blocks did not expire at all in a grace period, which late relays can renew forever.
  A wallet never learned that an exit had omitted its reply, so it did not retry on another path.
- **Second cause.** The period stored only its highest extension. When that ended, the next latency replaced it, however low, although an almost
  equal peak had occurred one block earlier. With every push 3 s late, the extension fell from 13 s to 2 s for a moment. Deadlines then
  expired in a backlog, which excludes honest relays and renews it.
- **Fix.** Old blocks get the same bounded extension as recent ones. The extension is the maximum over all latencies whose continuation has not ended.
- **Cost.** In a lasting backlog, wallets retry old blocks after about 12 s plus five times the lateness, within their retry budget.
- **Test.** `TestLastingGracePeriodDoesNotSuspendTheTimeoutOfOldBlocks` saw no dummy before the first fix.
  `TestDeadlineStaysExtendedWhenTheHighestLatencyHasEnded` failed before the second.
