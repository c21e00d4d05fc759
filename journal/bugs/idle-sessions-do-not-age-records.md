# An unreadable record never expired in short idle sessions

A tester of the fix for short sessions found it with on-demand sessions of 5 s. A stop counted the running time only up to the last step, and an idle node has one every 10 s.

**Fix.** A stop adds the wall clock's time since that step, at most 30 s. It costs nothing.
**Test.** `TestUnreadableRecordExpiresInSessionsWithoutATick`, seen failing.
