# A block was pruned seconds after its receipt

**Found by** the storage tester of the last round. With a retention of 60 s, a block that was pending for 50 s could not be read 20 s after
its receipt and its "available" verdict.

**Cause.** The ledger and the shard store each counted retention from their first write. The same mistake had three more forms. A block
that waited for its joint certificate or for a witness quorum lost that time too. A storage node pruned the shards of a pending block
while its vote could still become part of a certificate. And a block that every signer had pruned could still get a receipt, because
signers counted as witnesses without being asked.

**Fix.** The ledger's record decides for both stores: a shard file stays while its record's window lasts.

- Each certificate restarts the window, and a verified header that can still be certified does not expire.
- Servers add a margin of up to 10 s, which covers an ordinary receipt. For a later one, `ConfirmHeader` sends the witness request to
  every server, which restarts the window, and waits for two thirds of the storage nodes.

The signing record has no retention: it holds the latest 4,096 heights.

**Cost.** No format changed. Blocks stay up to 10 s longer. A late or repeated receipt takes one more round trip and needs two thirds of the
storage nodes. A node that lost only its ledger keeps its shard files for up to two windows.

**Limit.** A malicious producer could retain every block through witness requests, so they restart one window per minimum block interval,
with a burst of 64. Beyond that the request fails and the receipt waits (`TestRetentionStartsAtEachOfManyLateReceipts`).
A block whose window restarts long after that of a higher block is below the pruned height for the rest of it. It is
then [served and repaired](blocks-below-the-pruned-height.md), but wallets call it pruned. Pruning in order of height would fix that, but
one repeated receipt would then keep every later block for longer, and could fill the disks.

**Tests.** `TestRetentionStartsAtALateCertificate`, `TestRetentionStartsAtALateReceipt` and `TestPrunedBlockGetsNoReceipt` in
`internal/node/storage` failed before the fix. `internal/store/ledger/retention_test.go` covers the joint certificate and the bounds.
