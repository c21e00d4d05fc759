# Twelve honest readers aborted each other

- **Found by** a tester of 673dab3, which introduced it. Of 12 reads of a 32 MiB block at 2.5 MiB/s, four were cut off.
- **Cause.** A request evicted slow transfers after 100 ms, although it could wait for 30 s.
- **Fix.** It evicts them only after half of its timeout. Stalled transfers are still evicted at once.
- **Cost.** Behind deliberately slow clients a read waits 15 to 25 s, and an upload has 2.5 s less to get its memory.
- **Limit.** Transfers that would end in the second half are still aborted (`TestTransfersThatEndWithinTheQueueTimeoutAreNotEvicted`, expected to fail).
  That half is needed to evict the queued requests of slow clients in turn (`TestRequestGetsMemoryBehindSlowClientsWithTheSameTimeout`).
- **Test.** `TestTransfersThatEndWithinHalfOfTheQueueTimeoutAreNotEvicted`, seen failing.
