# Twelve honest readers aborted each other

- **Found by** a tester of 673dab3, which introduced it. Of 12 reads of a 32 MiB block at 2.5 MiB/s, four were cut off.
- **Cause.** A request evicted slow transfers after 100 ms, although it could wait for 30 s.
- **Fix.** It starts only as early as its queue requires: 2 s before its deadline for each half of the budget. Stalled transfers are still evicted at once.
  A first fix, which started after half of the timeout, still cut off two reads.
- **Cost.** Behind deliberately slow clients a read waits up to 28 s, and an upload up to 3 s.
- **Limit.** Transfers that would end in those last seconds are still aborted (`TestTransfersThatEndJustBeforeTheQueueTimeoutAreNotEvicted`, expected to fail).
- **Tests.** `TestTransfersThatEndWithinTheQueueTimeoutAreNotEvicted`, seen failing, and `TestRequestGetsMemoryBehindSlowClientsWithTheSameTimeout`.
