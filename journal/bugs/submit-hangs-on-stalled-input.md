# `dasnet submit -` ignored its timeout and signals while its input stalled

- **Found by** the tester of the clients, with a pipe whose writer sleeps. ae93e62 has it too.
- **Cause.** net/http waits for a blocked `Read` of the body even after a cancellation, and `main` catches every signal.
  `verify` and `get` ignored signals in the same way while a pipe blocked.
- **A first fix was worse.** b9d6a3c abandoned the `Read`. Its tester showed that this `Read` consumed 32 KiB of an immediate retry, which certified a truncated block.
- **Fix.** `SubmitStream` closes the body when its context ends, and `submit` reads through a pipe. The three commands end 2 s after a signal at the latest.
- **A second regression.** A tester read that the pipe consumed input before the connection existed. It now waits for the first `Read` (`TestSubmitReadsNoInputBeforeItIsConnected`).
- **Open.** The call still waits for a `Read` that `Close` does not end. `--timeout` starts after a FIFO is open, and ends before the output is written.
- **Cost.** One more copy of the block in `submit`.
- **Tests.** `TestSubmitStreamEndsWithItsContextWhileTheBodyStalls`, `TestSubmitEndsAtItsTimeoutWhileItsInputStalls`, `TestClientCommandsEndAtASignalWhileAPipeBlocks`.
  `TestSubmitStreamEndsWhileABodyWithoutCloseStalls` asserts that no `Read` outlives the call, and expects the timeout to be missed.
