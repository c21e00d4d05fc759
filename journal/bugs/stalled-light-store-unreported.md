# A light node with a stalled disk reported connected and ready

- **Found by** the tester of wallets, by delaying the fsyncs of `dasnet light`.
- **Symptom.** The head stopped for 50 s, with `connected: true`, no `error`, and `/readyz` 200.
- **Cause.** A step waits for its writes, and the status changed only in a step.
- **Fix.** After 12 s a write counts as a failure of the store: the node logs it, sets `error`, and is neither connected nor ready.
  Sampling still waits for the store, which bounds memory, and catches up afterwards.
- **Cost.** One timer per write.
- **Test.** `TestStatusReportsAStalledWrite`, seen failing.
