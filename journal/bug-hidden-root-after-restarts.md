# A hidden root was never rejected if the servers restarted before its certificate

- **Found by** a tester's reading of the code, and reproduced in simulated time.
- **Symptom.** The block stayed "unknown" if all servers restarted between its decoding and its rejection certificate. A restart of the relays sufficed if other headers filled its height. Otherwise relays already pulled it again.
- **Cause.** The rows and the votes were only in memory, and anti-entropy does not list a header without a record.
- **Fix.** A server stores the header of each block that it has found mis-encoded without a compact proof. It votes from that file, and a relay resumes the collection.
  A server with such a block and no record keeps sending a relay one row, for relays that lost their disks or were down.
- **Cost.** A small file and its fsync per such block, in a new directory that earlier releases ignore. One row per server and pull round until a certificate exists.
- **Test.** Three of the five cases of `TestHiddenRootIsRejectedAfterRestartsBeforeItsCertificate` fail without the fix.
- **Open.** The fix's tester restarted all decoders while half of the storage nodes were down. Those can then never decode or vote, because no rows are stored:
  `TestKnownIssueHiddenRootIsNotRejectedIfItsDecodersRestartBeforeAQuorumReturns`. Storing the rows, with a limit on their disk space, has not been attempted.
