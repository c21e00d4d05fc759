# Honest relays vouched for a block that the storage nodes had pruned

**Found by** a lead from reading 2f81b8d. The bug is older: that commit added only the first of three forms.

**Symptom.** Two of six relays made a wallet report "available" for a block of which no honest server had a shard. The producer had sent witness requests only to the relays,
for that block or for it and all higher ones, or the honest relays had new disks. On real processes, 60 of 60 nodes reported the block of `pruned-block-renewed` available.
The relays' caches still hold it there; with the default retention they end six days earlier.

**Cause.** A wallet takes a relay's status and forwarded replies as evidence that the storage nodes retain a block. The relay consulted only its own ledger.

**Fix.** A relay also takes a height as pruned if more than a third of the storage nodes say so. With fewer such reports, enough honest ones remain to hold 16 shards.
That applies to its status, to forwarding and to its own exit.

| Choice | Reason |
|---|---|
| Not undoing 2f81b8d, nor only ending renewals on relays | The first leaves two forms, the second that of new disks |
| Reports do not count for the last minute's blocks | A wallet ignores fraud below the pruned height, and P3 must hold if all storage nodes lie |
| A second request for the admission floor | Renewing 256 older blocks lowers the height in a tip |
| Missing reports do not count as pruned | Wallets sample old blocks from relay caches while the storage nodes are down |

**Cost.** No format changed. Each relay sends one more small request per second. While its pruning trails a storage node's, or one lies, it sends two to an eighth of the storage nodes.
Blocks that only relays still cache are "unknown", and so are renewed ones while storage nodes have 256 or more. More than a third of the storage nodes can make blocks older than a minute look pruned to wallets, as they could to readers.

**Limit.** A relay vouches until it has the reports: about 6 s with 200 storage nodes by calculation, and for the whole of a partition (`TestPartitionedRelayRefusesABlockThatOnlyItRenewed`, expected to fail).

**Tests,** seen failing: `TestBlockThatOnlyRelaysRetainIsNotAvailable`, `TestRelaysSeePruningBehindTooManyExceptions` and the scenario, which `TestBlockThatIsRenewedOnlyOnRelaysIsNotAvailable` runs.
