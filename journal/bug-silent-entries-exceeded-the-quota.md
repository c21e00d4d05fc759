# The adversary's silent entries ended their own concealment

**Found by** a review of the code, and confirmed by the test.

**Cause.** Their 24 false notices per second exceeded a light node's new quota after 5 s at the default limits. A node closes such a relay, so only the third of the connections that get no message still tested P3's 10 s.

**Fix.** Each connection gets a burst of 80 and two per minimum block interval, for all concurrent attacks together. That still overflows the 64 that a node remembers.

**Cost.** No scenario exceeds the quota now; the sampler's tests cover that. Scenarios with silent entries send fewer notices, so their times are not comparable with earlier ones. No format changed.

**Test.** `TestFalseNoticesStayWithinTheQuotaOfALightNode` fails without the fix.
