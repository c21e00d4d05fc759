# A relay's first effective exclusion lasted 16 minutes

**Found by** a review of the code, and confirmed by the test.

**Cause.** While a third of the relays carried no circuits, each late push started an exclusion that the limit cancelled at once. The next duration doubled all the same, for trailing pushes and for missed deadlines.

**Fix.** Cancelling an exclusion undoes its doubling.

**Cost.** An exclusion that is cancelled near its end does not double the next one either. No format changed.

**Test.** `TestCancelledExclusionsDoNotLengthenTheNextOne` fails without the fix.
