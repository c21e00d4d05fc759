# Exemptions from the quota of notices never expired

**Found by** a review of the code, and confirmed by the test.

**Cause.** Each query exempted notices for the life of the connection, so a relay could accumulate an unbounded burst.

**Fix.** Exemptions expire after 20 s, so the recent queries bound them.

**Cost.** Later answers count toward the quota. An honest relay whose late answers exceed it is closed, but not excluded. No format changed.

**Test.** `TestOldQueriesExemptNoNotices` fails without the fix.
