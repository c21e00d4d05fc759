# Blocks below the pruned height were not repaired, and a rolling disk replacement lost them

**Found by** testers of the last round, in two forms. Storage nodes that had [refilled](retention-grows.md) and then restarted reported their old pruned height again.
And a block with a [late receipt](retention-before-receipt.md) outlived higher ones. In both, each empty disk skipped the retained blocks with a repair backlog of 0.

**Cause.** One number, the highest pruned height, stood for the set of pruned heights.

**Fix.** A tip now describes the set: it also lists the server's records below its pruned height, which come from the ledger and so survive a restart. Catch-up, repair and
adoption apply their old thresholds to each height. An empty disk fetches those records before it is ready, and before it adopts a pruned height above them.
It never fetches a block that it has pruned itself, so such a block still expires. A running server that replaces a corrupt database keeps its pruned height, and so
refills like one whose retention has grown (`TestReplacedDatabaseAdmitsTheRecordsThatPeersRetainBelowItsPrunedHeight`).

| Alternative | Why not |
|---|---|
| Store the refill floor | Fixes only the first form, and not for nodes that have already refilled |
| Always report the height below the oldest certified record | One renewed block hides every later pruning, so empty disks fetch expired records and forget the pruned height. It remains the fallback for 256 or more records |
| Prune in order of height | One repeated receipt keeps every later block |

**Cost.** No encoding changed. A tip grows by 41 bytes per such record, at most 10 kB, and usually by nothing. An empty disk of an earlier release still skips these blocks.

**Limit.** Audits do not select such a block. Wallets [called it pruned](wallet-calls-a-renewed-block-pruned.md).

**Tests,** all seen failing: `TestRefilledBlockIsRepairedAfterTheRefilledNodesRestart`, `TestRenewedBlockBelowAPrunedOneIsRepaired`,
`TestRenewedBlockSurvivesARollingDiskReplacementAndThenExpires` and `TestEmptyDiskFetchesRecordsBelowThePrunedHeightBeforeReady`.

The lowered report also kept an empty disk from becoming ready in an idle, fully pruned network whose retention had grown: its peers' head was neither
pruned nor available. `TestEmptyDiskJoinsAPrunedIdleNetworkWhoseRetentionHasGrown` fails without this fix.
