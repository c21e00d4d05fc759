# Padded blocks left the cache before 60 s at the default rate limits

**Found by** the tester of this round's fixes, by reading. In a test the first block of 16 MiB + 1 byte was evicted after 52 s.

**Cause.** The rate limits count a block's length, and the cache its padded length, here 32 MiB. The limits admit 304 MiB per minute with a server's slack.

**Fix.** The cache holds 640 MiB instead of 512.

**Cost.** Up to 128 MiB more per server, only under such blocks or higher rate limits.

**Tests.** `TestServerKeepsEveryBlockForAMinuteAtTheDefaultRateLimit`, now with five lengths and the expiry, and `TestCacheStaysWithinItsMemoryBoundAboveTheRateLimit`.
