# Four open finds at 75a57bb

Testers showed each on real processes, with a control. No fix was attempted. Each test is expected to fail.

| Symptom | Cause | Idea | Test |
|---|---|---|---|
| 40 absent hashes delay a request by 17 s instead of 7 s at a round trip of 1 s (regression of 6ec5fcb) | An unanswered query holds one of two slots for a round trip | Grow the window with prompt statuses | `TestRequestsForAbsentBlocksDoNotFillTheWindowOfASlowEntry` |
| A paused node's stored skip is ignored | `storeSkipOfPausedNode` encodes it before it reloads the store | Reload first | `TestSkipOfAPausedNodeSurvivesACrashAfterAnotherNodeUsedItsStore` |

The two finds in the producer are fixed: [its links](bug-blocked-producer-kept-its-links.md) and [its joint certificate](bug-producer-sent-a-pruned-joint-certificate.md).
