# Requests for old blocks delayed new blocks on a slow link

- **Found by** the tester of the clients. With 150 requests at 6,000 to 12,000 B/s, new blocks were 20 to 64 s late.
- **Cause.** Requested blocks were exempt from the catch-up's window, and their late replies did not count as congestion, so the node also failed over.
- **Fix.** They have a window of their own. A first attempt released the slot of an unanswered query after a timeout, which a long queue exceeds. Now the answer to a later poll releases it.
- **Cost.** A batch of requests starts with 2 blocks instead of 16, and the window then grows by half per round. A full window causes up to 2.5 polls per second.
- **Tests.** `TestRequestsOnASlowLinkDoNotDelayNewBlocks`, seen failing, and `TestRequestsForAbsentBlocksDoNotFillTheWindow`.
