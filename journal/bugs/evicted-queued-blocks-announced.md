# Queued mis-encoded blocks were announced after they had lost their rows

A tester found it while checking the rate-limit fix. Two withheld blocks of 32 MiB evicted the rows of 14 mis-encoded blocks that waited for the rate limit.
Relays still told light nodes of about 12 of them, which stayed "unknown".

A relay took a block as within the limits once its reserved tokens were due, although nothing was decoded then. It now does so only once decoding or a rejection has begun.

Cost: none. The evicted blocks are still not rejected, but no honest relay announces them. Evicting the largest decoder first would keep their rows, and was not tried.
A relay that restarts forgets which headers exceeded the limits. That case was not tested.

**Fixed later.** A queued block now keeps K rows when its decoder is evicted, within 160 MiB, and gets a new decoder at its turn. Evicting the largest decoder
first would not have sufficed, because a paced block must keep its own. A header without an account, as after a restart, counts as over the limits.
Cost: that memory, under this attack only; and a restarted relay no longer tells wallets of an earlier withheld header.
`TestQueuedBlocksAreRejectedAfterTheirDecodersWereEvicted` and `TestQueuedBlockStaysOverTheRateLimitAfterARestart` fail without these fixes.

Test of the first fix: `TestQueuedBlockStaysOverTheRateLimitUntilItIsDecoded`.
