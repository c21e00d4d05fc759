# A verdict was published before it was written

- **Found by** the tester of wallets, by reading the code.
- **Symptom.** After a crash during the write, a verdict that the wallet had seen was "unknown" again, and its cells were lost.
- **Cause.** A step published its verdicts first, and readers saw the sampler's state during the writes.
- **Fix.** A step publishes last. Until its writes return, queries, waits and the status treat the verdict as "unknown". They still do not block.
- **Cost.** Each verdict is later by the writes of its step. Messages still leave before them.
- **Not changed.** A verdict whose write fails is published, and the status has an error, so that a full disk does not stop a wallet. The browser's store commits in the background.
- **Test.** `TestVerdictIsUnknownUntilItIsWritten`, seen failing.
