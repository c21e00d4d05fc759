# A node skipped its missed blocks after the browser had cleared the database

- **Found by** the tester of wallets, in Chromium.
- **Symptom.** At the next load, `firstHeight` jumped to the head.
- **Cause.** The new database did not get the key `progress`, so it looked like that of a new node.
- **Fix.** It gets that key with the secret, also if the node read it through `list`.
- **Cost.** The next load samples the blocks of the lost verdicts again.
- **Test.** "keeps the first height when the browser clears the database after a reload" in `web/test/light.test.js`, seen failing.
