# An unreadable record left the status's error empty

- **Found by** the tester of wallets, who made the reads of a start fail with EIO.
- **Symptom.** Verdicts were missing until the next start, while `error` was empty and `/readyz` answered 200.
- **Cause.** `loadBlock` only logged the failure.
- **Fix.** The status names the record, and each pruning pass reads it again. The error ends once it is read, replaced, or deleted after a whole retention.
- **Cost.** `dasnet light` is not ready during that time.
- **Test.** `TestStatusReportsAnUnreadableRecordUntilItIsRead`, seen failing, and `TestUnreadableRecordIsDeletedAfterTheRetention`.
