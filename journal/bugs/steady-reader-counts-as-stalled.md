# A gateway aborted steady readers as stalled

- **Found by** a tester of clients: a ninth request at once cut off one of eight reads of 32 MiB at 512 KiB/s.
- **Cause.** Progress is recorded when a write returns. With a send buffer of megabytes, a blocked write returned less often than once a second.
- **Fix.** On Linux, the connection of a block's reply has a `TCP_NOTSENT_LOWAT` of 64 KiB. The tester's script then passed at 512 and at 128 KiB/s.
- **Cost.** A reply keeps its memory until nearly all of it has left the host. The option does not limit the bytes in flight; throughput was not measured.
- **Limit.** At 48 KiB/s one reader was still cut off, presumably because its receive window opens in steps (`TestSteadyReaderWhoseWindowOpensInLargeStepsIsNotEvicted`, expected to fail).
  A longer `stallAge` would lengthen every round of eviction, and with it the wait behind stalled clients.
- **Test.** `TestProgressOfAReplyFollowsTheClientInsteadOfTheSendBuffer`, seen failing.

The tester also suspected that a read which evicts another has only 2 s left to get decoding memory, so that both fail. That wait now has its own 30 s, so an overloaded
gateway's 503 can take 60 s. Test, seen failing: `TestReadThatGetsItsBufferLateStillWaitsForDecodingMemory`.
