# Four open finds at 75a57bb

Testers showed each on real processes, with a control. No fix was attempted. Each test is expected to fail.

| Symptom | Cause | Idea | Test |
|---|---|---|---|
| An empty producer that cannot start locks out the one with a disk | `isPartitioned` counts a linked server that has not caught up | Yield if the start takes too long | `TestProducerProcessThatCannotStartDespiteItsLinksReleasesItsServers` |
| A pruned block becomes "currently unavailable" (regression of bd42fb6) | The producer sends its joint certificate whatever its age | Store its time | `TestEmptyServerGetsNoPrunedJointCertificateFromTheProducer` |
| 40 absent hashes delay a request by 17 s instead of 7 s at a round trip of 1 s (regression of 6ec5fcb) | An unanswered query holds one of two slots for a round trip | Grow the window with prompt statuses | `TestRequestsForAbsentBlocksDoNotFillTheWindowOfASlowEntry` |
| A paused node's stored skip is ignored | `storeSkipOfPausedNode` encodes it before it reloads the store | Reload first | `TestSkipOfAPausedNodeSurvivesACrashAfterAnotherNodeUsedItsStore` |
