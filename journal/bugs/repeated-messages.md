# A relay could make a wallet read without limit

- **Found by** a review of the quota of fraud notices.
- **Symptom.** A connection stayed open after any number of copies of a notice, or of any other message that the node ignores.
- **Cause.** Only new notices were counted.
- **Fix.** Every link message is charged by its size before it is decoded, so no type of message is exempt. Requests pay for their answers, and a token bucket for the rest.
  A relay over the quota is closed and avoided for an hour.
- **Cost.** The quota is generous, so that no honest relay reaches it: at the default limits a standby may still send 8 KiB/s, and an entry about 130 KiB/s. No format changed.
- **Tests.** `TestRelayThatRepeatsAMessageWithoutLimitIsClosed` replaces the expected failure, with the same limit for a standby, and fails without the fix. `TestAnswersToQueriesDoNotExhaustTheDownlinkQuota` guards the credit.
