# The adversary's silent entries ended their own concealment

**Found by** a review of the code, and confirmed by the test.

**Cause.** Their 24 false notices per second exceeded a light node's new quota after 5 s at the default limits. A node closes such a relay, so only the third of the connections that get no message still tested P3's 10 s.

**Fix.** Each connection gets a burst of 80 and two per minimum block interval, for all concurrent attacks together. That still overflows the 64 that a node remembers.

**Cost.** Scenarios with silent entries send fewer notices, so their times are not comparable with earlier ones. No format changed.

**Test.** `TestFalseNoticesStayWithinTheQuotaOfALightNode` fails without the fix.

**The flood is a separate attack.** A review judged this change weaker, because no scenario exceeded the quota any more. The option `flood_notices` restores the original rate without a limit.
The scenario `notice-flood` is `large-fraud-proofs-at-rate-limit` as it was, which had the heaviest flood, and `TestFraudIsRejectedInTimeDuringAFloodOfFalseNotices` runs it on all of a node's connections but one.

**The assertion that 0cd77f9 reversed was wrong.** It required an entry to stay open after 200 false notices that answered no query, which is the bug that the commit fixed.
Its purpose was that answers to queries close no honest entry. The case `isQueried` of `TestEntryIsClosedOnlyForAFloodOfNoticesThatAnswerNoQuery` still requires that for the same 200 notices.
