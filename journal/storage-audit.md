# Auditing storage nodes

**Problem.** A storage node that deleted its shards every second signed every certificate, and no other operator could see it.

## What to ask

| Option | Result |
|---|---|
| The existing ReadCells | It covers only data cells, and is answered from the block cache. In a test, a node without its file still served the whole block |
| The existing ReadShard | Systematic shards come from the cache too, and each shard of an 8 MiB block is 512 KiB |
| A new request for one cell of any shard, wired to the shard store alone | Chosen. The node reads the whole shard for its checksum, as it does for ReadCells, so one flipped bit anywhere in the shard fails |

## Self-repair hides losses

The first version sent all challenges at once, in 0.25 s. On a devnet, the node that deleted its files every second passed: its scanner runs every
second too, and had restored all 16 blocks from peers. Now one random challenge per node is repeated every 20 ms for 1.5 s after the first pass.
Spreading the first pass itself would give a node time to repair a single loss before it is asked.

## Failures of honest nodes

Waiting before the audit, or retrying every failure, would also let repair hide losses. So only two cases are excused, after 2 s: a node that did
not sign one of the newest four blocks is asked again, and a block that most servers have pruned meanwhile is ignored.

The heights come from the medians of the servers' reports, not from `FindLatest`. That needs a quorum, and the commands matter most without one.

## Votes in the status

A counter that the member reports would show the same for a node whose votes arrive nowhere. Certificates are verifiable, but hold only the first
quorum: with 6 healthy nodes per role, storage nodes were in 10 to 14 of 16 certificates, and relays in 3 to 13.
