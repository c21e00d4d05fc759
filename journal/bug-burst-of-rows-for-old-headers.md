# Announced blocks are rejected late if their rows arrive later in one burst (open)

- **Found by** a tester of the rate limits.
- **Symptom.** 17 mis-encoded headers came one per 2 s, and all their rows after 34 s. The last rejection took 12 to 18 s. No verdict was wrong.
- **Cause.** A paced header's priority ends after 10 s. Its block then waits for the rate limit, although relays have announced the header.
- **Why it is open.** A producer can accumulate any number of announced headers, and no server decodes an unbounded burst in 10 s. No code was attempted.
  A longer priority only moves the threshold, and its larger burst would exceed the wallets' quota of fraud notices on honest connections.
  Without announcements of uncertified headers the rejection would be as late, and wallets would not report withheld blocks.
- **Test.** `TestKnownIssueBurstOfRowsForOldHeadersIsRejectedLate` is expected to fail.
