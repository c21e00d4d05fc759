# A light node never repeated a failed write

- **Found by** the tester of the clients, with a disk that refused writes during one verdict. The node stayed not ready after the disk recovered, and the
  "available" height was "unknown" after a clean restart.
- **Cause.** `performActions` dropped a failed write, and only a later write cleared the error.
- **Fix.** The node keeps the newest failed write of each key, and repeats it in later steps, at most once per second, and at a pause or close. The error lasts until none is left.
- **Cost.** While the store fails, the records within retention are also in memory: about 4 MB for an hour of blocks.
- **Test.** `TestFailedWriteIsRepeatedOnceTheStoreWorks`, seen failing.
