# A hidden root was never rejected if the servers restarted before its certificate

- **Found by** a tester's reading of the code, and reproduced in simulated time.
- **Symptom.** The block stayed "unknown" if all servers restarted between its decoding and its rejection certificate. A restart of the relays sufficed if other headers filled its height. Otherwise relays already pulled it again.
- **Cause.** The rows and the votes were only in memory, and anti-entropy does not list a header without a record.
- **Fix.** A server stores the header of each block that it has found mis-encoded without a compact proof. It votes from that file, and a relay resumes the collection.
  A server with such a block and no record keeps sending a relay one row, for relays that lost their disks or were down.
- **Cost.** A small file and its fsync per such block, in a new directory that earlier releases ignore. One row per server and pull round until a certificate exists.
- **Test.** Three of the five cases of `TestHiddenRootIsRejectedAfterRestartsBeforeItsCertificate` fail without the fix.

## The rows were lost too

- **Found by** the fix's tester, who restarted all decoders while half of the storage nodes were down. Those could then never decode or vote.
- **Fix.** A server also stores K rows, and loads them into a download at its start. It does not decode them again, so they take no tokens from new blocks.
  With links to a rejection quorum it first waits 10 s, so the usual rejection writes nothing.
- **Cost.** Only after such an attack: about 32 MiB in a new directory that earlier releases ignore, and up to half of the decoder memory after a restart, which other blocks may take.
- **Tests.** All cases of `TestHiddenRootIsRejectedIfItsDecodersRestartBeforeAQuorumReturns` fail without the fix.
  `TestOnlyTheNewestPendingRowFilesAreRetained` and `TestDamagedRowFileYieldsOnlyVerifiedRows` guard the files.
- **Open.** Rows are still lost if all decoders restart within those 10 s, or if newer such blocks displace them: `TestKnownIssueHiddenRootIsNotRejectedIfItsRowsWereNotStored`.
