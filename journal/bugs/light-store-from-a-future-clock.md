# A store that was created under a clock far ahead never expired a verdict

- **Found by** the tester of wallets, as a lead from the code. A package test confirmed it.
- **Symptom.** After the clock was corrected, a wallet with sessions shorter than its retention kept every verdict and record.
- **Cause.** For the first retention window of each run, data stays until the wall clock agrees that it has expired.
- **Fix.** The key `clock` also holds the clock's origin, and that window counts from there.
- **Cost.** Version 2 of that key, and one more write per store. No release wrote version 1, which is ignored.
- **Test.** `TestStoreFromAClockThatWasAheadExpiresInShortSessions`, seen failing.
