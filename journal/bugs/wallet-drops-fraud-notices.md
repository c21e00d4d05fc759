# A wallet dropped fraud notices beyond 64 per connection

**Found** by a tester, from the code. Reproduced only in the sampler's simulation: after 100 notices at once, the oldest headers stayed "unknown".
**Cause.** A connection kept its newest 64 notices, but a relay may broadcast 100 at once, and a greeting may hold 576.
**Fix.** Displaced notices wait in a second list of 1,024, which is served only while the first is empty. One longer queue would have put a new fraud behind hundreds of old ones.
**Cost.** A wallet that joins after such an attack downloads all proofs of the greeting. A lying relay can occupy about 100 KB more of its memory. No format changes.
**Test.** `TestBurstOfNoticesIsRejectedWithTheOldestLast` fails without the fix.
