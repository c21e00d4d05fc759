# Mis-encoded blocks over the rate limit reached wallets and were never rejected

**Found by** the sampling tester (N10, `misencoded_above_rate_limit.py`). The shielding by withheld blocks was a lead, and reproduced.

**Symptom.** Of 14 mis-encoded blocks 250 ms apart, those after the burst were announced to wallets and stayed "unknown".

**Cause.** One bucket was charged with a block's first data. A server over the limit dropped the rows, which a malicious producer does not
send again, but kept and announced the header. One row of each of eight withheld blocks emptied the bucket too.

**What is possible.** A server with bounded work cannot decode blocks at an unbounded rate, and cannot tell a mis-encoded block from a valid one
without decoding it. So above the limit some blocks must wait or be dropped. What can hold is that no honest relay announces those.

**Fix.**

- Receiving and decoding are charged separately. Withheld blocks with too few cells take no decoding tokens. A block over the limit keeps its rows, up to
  a second burst of bytes, and reserves its tokens, so blocks are decoded in order.
- A header within the rate limits is *paced*, and for 10 s its block waits for no other. The buckets go into debt instead.
- A relay announces an uncertified header only if it is paced, with a margin for the other servers' clocks, or once its block may be decoded.
- Blocks that are not paced lose their decoder memory first.
- A large proof is no longer charged to the byte rate. At the default limits that charge delayed the rejections of a producer that kept to them.

**Cost.** The sustained rate is unchanged. The largest burst that a malicious producer can have decoded grows from 8 blocks to about 21
(8 old headers, and the 13 that can be paced within 10 s), and for up to 30 s after it, queued and paced blocks together run at twice the rate.
Withheld headers over the rate limit are no longer reported as "unknown" unasked. No format changed.

**Still open.** A colluding relay can show a wallet any signed header. Blocks above the limit are rejected late, or never if their rows were dropped.
A server keeps a bounded number of headers per height, because a page of the inventory must list the certified ones.

**Tests** (relay), each of which fails without the fix: `TestMisencodedBlocksOverTheRateLimitAreRejectedInOrder`, `TestWithheldBlocksDoNotShieldAMisencodedBlock`,
`TestLaterBlocksDoNotDelayTheRejectionOfAnAnnouncedHeader` and `TestEveryAnnouncedBlockIsRejectedInTimeFarAboveTheRateLimit`.
`TestKnownIssueBlockFarAboveTheRateLimitIsRejectedLate` shows what is still open. [A full height](full-height-shields-a-misencoded-block.md) was fixed later.
