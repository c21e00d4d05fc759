# A wallet with the previous network file halts at a raised block rate

A tester lowered `min_block_interval` from 2 s to 100 ms on all servers. A wallet that kept its file gave no verdict after about 550 blocks.
Renewals cost 0.25 tokens per block, and the retry budget's rate came from the wallet's own file.

Fix: recent blocks with a verified joint certificate beyond the file's rate limit and burst earn a separate credit, of at most 16 circuits.
It pays only for a class's first circuit in a new span. Two simpler designs were rejected: a credit per height would let a producer earn it
by skipping heights, and a credit to the retry budget would let an entry fund retries by delivering missed certificates in a burst.

Tests: `TestNodeFollowsABlockRateAboveThatOfItsNetworkFile`, `TestRenewalCreditPaysForNoRetry`, `TestBlocksWithinTheRateLimitEarnNoRenewalCredit`.
