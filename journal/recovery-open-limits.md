# Limits of recovery that stay open

Each has a test that is expected to fail.

| Limit | Why it stays | Test |
|---|---|---|
| Many lost blocks take over 30 s | An hour of 8 MiB blocks is 7 GB of data and 170 GB of uploads per hop. Each wave of 64 MiB also waits for the exits' hold, which P5 needs | `TestBlockBeyondTheSlotsIsRecoveredWithinThirtySecondsByBusyRelays` |
| Too few light nodes remain | No fix is possible: fewer than k² cells do not determine the block, and a light node may hold only a few kilobytes | `TestBlockIsRecoveredAfterMostLightNodesHaveLeft` |
| After a total loss, light nodes with slow relays have no circuits for 10 to 15 s and at most one standby for 20 to 60 s | Uploads, circuits and dials need over 700 core-seconds at the reference load ([late-uploads.md](late-uploads.md)). Whichever comes last misses its deadline, and uploads come first because only they prevent a loss of data | `TestKnownIssueNodeIsLateForTheNextBlockAfterATotalLossWithSlowRelays`, `TestKnownIssueTwoSlowRelaysConcealAFraudAfterATotalLoss` |
| An exit links the cells of one upload across blocks | One upload per block removes the link, but 70 blocks then took 141 s ([batched-uploads.md](batched-uploads.md)) | `TestExitCannotLinkUploadedCellsOfTwoBlocks` |
