# A resumed node ignored the verdicts that another had stored

- **Found by** the tester of wallets, as a lead from the code. A package test confirmed it.
- **Symptom.** While a node was paused, a second one used its directory, as an app's background task may. After `Resume` its verdicts were "unknown", and a height could get another first available header.
- **Cause.** Only `Start` read the store.
- **Fix.** A node that regains the lock loads the records of the blocks on which it has no final verdict.
- **Cost.** One listing of the directory per `Resume`. Subscribers receive the loaded verdicts all at once.
- **Test.** `TestResumeLoadsTheVerdictsThatAnotherNodeStored`, seen failing, and `TestReloadKeepsTheFirstAvailableHeaderOfAnotherNode`.
