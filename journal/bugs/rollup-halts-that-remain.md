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

## A malformed commitment of an earlier epoch (fixed)

A review of the table's argument found that it did not cover its own test, whose commitment had a trailing byte. No roster of any epoch makes that valid, but
`altda.Verify` looked at the epoch before the certificate's form. It now calls such a commitment invalid, at no cost (`TestMalformedCommitmentOfAnEarlierEpochIsSkipped`).
The expected failure now uses a well-formed certificate of other keys.

## Why no gateway can fix the others

A reply depends only on the request, the network file, the gateway's records and what servers answer. Each row gives two situations in which all of these are equal.
In the first, only an empty 200 avoids a halt. In the second, an empty 200 forks the rollup. Only a further input separates them: the validity hash, the list, or L1.

| Request | Needs an empty 200 | Must not get one | Choice |
|---|---|---|---|
| Another roster's commitment, no hash, new gateway | The batcher forged it (`TestForgedFirstCommitmentIsSkippedWithoutAValidityHash`) | The gateway has the wrong file (`TestFileOfAnotherRunningNetworkDiscardsNothingWithoutAValidityHash`) | 503 |
| The same after a valid commitment | The batcher forged it (`TestCommitmentOfAnotherFileIsSkippedAfterAValidOneOrWithTheHash`) | Another rollup's op-node asks (`TestGatewayInUseByAnotherRollupDiscardsNothingWithoutAValidityHash`) | Empty, or one transaction halts every correct deployment without the hash |
| An unlisted 43-byte commitment of an existing block, with the hash | The batcher posted it after the upgrade (the same passing test) | Operators omitted it (`TestLegacyCommitmentThatThePublishedHashOmitsIsNotDiscarded`) | Empty, or the batcher can halt every rollup. Step 5 of the upgrade finds the omission |
| A well-formed commitment of an earlier epoch, no hash | The batcher signed it with its own keys | Those keys were the earlier roster (`TestValidCommitmentIsAnsweredWithItsBlockOr503`) | 503 |
| A 43-byte commitment of a pruned height, no list | The hash is invented | The block is in another gateway's archive | 503 |

## Attempts at the other choice

Both rows that choose an empty reply were also built with 503, and dropped. Each made its expected failure pass, and lets one L1 transaction halt a correctly configured rollup.

| Attempt | Tests that it broke |
|---|---|
| Without the hash, 503 for every well-formed invalid commitment | 12, among them `TestInvalidCommitmentStaysEmptyWhateverServersKnow` and `TestGatewayWithoutAnArchiveSkipsAnInvalidCommitmentAfterARestart`. Each op-node would wait until it is given the hash |
| With the hash, 503 for an unlisted 43-byte commitment whose block exists | 3, among them `TestCommitmentOfAnotherFileIsSkippedAfterAValidOneOrWithTheHash`. Only a new list and hash would end that halt |
