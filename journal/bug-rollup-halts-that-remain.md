# Ways to halt a rollup that remain

**Found by** reading the documents. In each case the gateway answers 503 or a proxy refuses the request, so op-node waits and derives no other chain.

| Trigger | Why no answer is right | Expected to fail |
|---|---|---|
| An invalid 43-byte commitment, with no `legacy_commitments` | See below. Setting the key ends the halt | `TestInvalidLegacyCommitmentIsSkippedWithoutAList` |
| A forged commitment of an earlier epoch, on a network that started above epoch 1, without the validity hash | The file does not say whether that epoch existed, and has no keys for it. Discarding it would fork a rollup that did use it | `TestForgedCommitmentOfAnEarlierEpochIsSkipped` |
| An oversized commitment behind a proxy | The request never reaches dasnet | `TestOversizedCommitmentIsSkippedBehindAProxy` |

The validity hash names the rollup's only epoch, so with it an earlier one is now skipped, as the contract rejects it (`TestCommitmentOfAnEarlierEpochIsSkippedWithTheValidityHash`).
No change of dasnet can help behind a proxy: op-node builds the URL from L1 data, and the proxy answers it.

A valid commitment past retention without an archive also gets 503. That is the retention that the operators chose.

## 43-byte commitments without a list

Take a height and a hash that no server knows. The header may have been pruned, or the producer may have it certified later. In both cases some
gateway at some time returns the block, so an empty 200 forks the rollup. If neither holds, 503 halts it. The gateway cannot tell these apart.

| Rule considered | Failure |
|---|---|
| Invalid if another header is certified at that height | The batcher picks a future height instead. And heights can be reused after a loss of all disks, which would discard a valid block |
| Invalid far above the head | The head gets there, and a gateway that starts then returns the block |
| Invalid after the first commitment of version 2 | op-node's request does not tell the order on L1 |
| Treat an absent key as `"none"` | Discards the whole history of a rollup that has not pinned its list |
| Refuse to start without the key | Halts every such rollup at the upgrade, instead of only after an attack |

## The producer's token

The producer's API has no TLS, so without a TLS proxy its token crosses the network in clear text. Clients cannot refuse `http://`, because the deployment
guide uses it on private networks and op-batcher is not ours. A TLS listener is the missing feature. `TestTokenDoesNotLeaveTheHostUnencrypted` is expected to fail.
