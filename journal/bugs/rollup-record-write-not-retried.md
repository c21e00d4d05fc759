# A failed write of the rollup record was never repeated

**Found by** a tester, with real processes. The state directory was unwritable during the first served block only. After a later restart, an invalid commitment
without the validity hash got 503, so op-node waited.

**Cause.** The [record](restart-at-an-invalid-commitment-halts.md) was written once, when the height was confirmed. It was also read only once, so a read error at the start had the same result.

**Fix.** Gateways and producers retry the write every second, one at a time, and read the file again before they answer 503 for lack of a record.

**Cost.** One failing write per second on a read-only disk. Only the first is logged.

**Tests.** `TestFailedWriteOfTheRollupRecordIsRetriedWithoutARequest`, `TestRollupRecordThatWasUnreadableAtTheStartIsReadAgain`.
