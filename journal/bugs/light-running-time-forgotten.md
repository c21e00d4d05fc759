# A wallet that ran in short sessions never expired a verdict

- **Found by** the tester of wallets, with real processes.
- **Symptom.** After five sessions of 30 s under a retention of 60 s, an on-demand node still called a pruned block "available".
- **Cause.** The retention clock restarted at the newest record, so the running time after it was forgotten.
- **Fix.** The new key `clock` holds the clock.
- **Cost.** One small write at a stop, and every 30 s in which a node holds records and gets no block. Time in which the node does not run still does not count.
- **Test.** `TestRunningTimeAfterTheNewestRecordCountsAcrossRestarts`, seen failing.
