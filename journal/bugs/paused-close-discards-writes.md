# Close of a paused node discarded its failed writes

- **Found by** the tester of wallets, with a program on `light/mobile`.
- **Symptom.** A verdict from a time of failing writes was "unknown" after `Pause`, a recovery of the disk, `Close` and `Start`. `Pause` also cleared the status's error.
- **Cause.** `Close` repeated failed writes only if the node was running, and the result of unlocking the store replaced the write's error.
- **Fix.** `Close` locks the store again and repeats them. The error stays until no write is outstanding.
- **Cost.** None. The writes are still lost if the disk fails at the close, or another node has the store then.
- **Test.** `TestCloseOfAPausedNodeRepeatsFailedWrites`, seen failing.
