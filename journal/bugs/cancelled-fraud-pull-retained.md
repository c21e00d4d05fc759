# Two peers could keep a cancelled fraud pull in the table

**Found by** a review of the code, and confirmed by the test.

**Cause.** A pull left the table with its last announcer, and took new ones after its cancellation. Overlapping notices of two peers thus retained it, and the server requested that proof from nobody. They had to win a race each time; the test orders the calls, and no run of real servers showed it.

**Fix.** A cancelled pull takes no announcers.

**Cost.** None: such notices caused no request before either. No format changed.

**Test.** `TestOverlappingNoticesDoNotRetainACancelledPull` fails without the fix.
