# An archive behind the head raised no alert before it lost blocks

- **Found by** a tester of clients. With uploads slower than blocks, the lag grew to the whole retention without an error. A gateway that returned to an idle network
  which had pruned all missed blocks counted none either.
- **Cause.** Every advance reset the stall detector, and it took a network without retained blocks for one without a head.
- **Fix.** The gateway samples the head, including one that is only reported, and counts errors while its progress is below a sample that is older than the stall timeout.
- **Cost.** One query to every server per 75 s by default. A long catch-up also fires the alert, and on such an idle network it fires until the next block.
  Blocks are still copied one at a time, so the operator must provide a faster store within the retention.
- **Tests**, seen failing: `TestArchiveCountsErrorsOnlyIfItsLagGrows`, `TestBlocksThatAnIdleNetworkPrunedBeforeTheirCopyCountAsErrors`.
