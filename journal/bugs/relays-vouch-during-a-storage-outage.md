# Relays vouched for a pruned block while a third of the storage nodes were down

**Found by** the tester of [the previous fix](block-renewed-only-on-relays.md), on real processes.

**Symptom.** In `pruned-block-renewed`, wallets said "available" again if a third of the storage nodes had crashed, and others had new disks or had missed the whole retention.

**Cause.** Those nodes have no shard, but do not report the height as pruned. The remaining third was one report short of the threshold.

**Fix.** A third, rounded up, suffices while at most twice as many are connected. That covers up to a third down beside up to a third that lie or have no shards.
Counting every absent node as one that has pruned would let a single liar hide blocks during an outage or a relay's start.

**Cost.** While a third is down, another third that lies or has a shorter retention can make blocks older than a minute look pruned. A relay cannot distinguish the two cases.

**Limit.** A relay that reaches fewer than a third that have pruned the block still vouches for it, as a partitioned one does.

**Test.** `TestRelaysSeePruningByAThirdWhileAThirdIsDown`, seen failing.
