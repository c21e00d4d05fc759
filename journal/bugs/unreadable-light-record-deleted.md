# A failed read deleted a light node's record

- **Found by** a tester, from reading.
- **Symptom.** If the store returned an error such as EMFILE during a start, the node deleted that block's verdict and cells.
- **Cause.** `loadBlock` treated a failed read like a failed checksum.
- **Fix.** It skips the record, which the next start reads. Meanwhile the node samples the block again.
- **Cost.** A record that stays unreadable is never pruned.
- **Test.** `TestRecordSurvivesAFailedRead`, seen failing.
