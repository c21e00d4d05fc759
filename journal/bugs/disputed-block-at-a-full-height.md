# A hidden root at a full height was not rejected if a quorum missed its rows

- **Found by** a tester of [provisional downloads](full-height-shields-a-misencoded-block.md).
- **Symptom.** Half of the storage nodes were down for 4 s during the disclosure. None of 20 light nodes ever rejected the block.
- **Cause.** A request for a rejection vote starts a download only with a record, which neither the relay nor the voter could store. The relay also dropped the rows after 2 minutes.
- **Fix.** A server returns the header of a block that it has found mis-encoded even without a record. The voter downloads it provisionally, and both keep it for the retention period.
- **Cost.** Such a block holds its decoder for longer, within the existing budget. No format changed.
- **Test.** `TestHiddenRootAtAFullHeightIsRejectedAfterAStorageQuorumReturns`.
