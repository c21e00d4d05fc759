# `dasnet submit -` ignored its timeout and signals while its input stalled

- **Found by** the tester of the clients, with a pipe whose writer sleeps. ae93e62 has it too.
- **Cause.** net/http waits for a blocked `Read` of the body even after a cancellation, and `main` catches every signal.
  `verify` and `get` ignored signals in the same way while a pipe blocked.
- **Fix.** `SubmitStream` abandons the `Read` when its context ends. A copy through `io.Pipe` was rejected: it reads ahead, so a retry
  with the same reader after a refused connection would submit a truncated block. The three commands end 2 s after a signal at the latest.
- **Cost.** One more copy of a streamed block.
- **Tests.** `TestSubmitStreamEndsWithItsContextWhileTheBodyStalls`, `TestClientCommandsEndAtASignalWhileAPipeBlocks`.
