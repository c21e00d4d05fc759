# A series of mis-encoded blocks overloads a large network

**Found by** the runs with 50,000 light nodes on one machine. **Partly fixed.**

**Cause.** Every light node downloads and verifies a proof of 108 KB per block, and the rate limit admits six blocks at once and then one every 2 s.

**Fix.** A relay with many connections sends the proof only for the first block of a series. For the others it sends the 312-byte rejection certificate, and the proof only if
none has formed after 4 s. A series is defined by heights, so that all relays pick the same first block; a byte budget would let each of a node's 12 relays pick another.

Single runs with 100 storage nodes, 32 relays, 25,000 light nodes and 8 MiB blocks, on 16 cores with 62 GiB. The full load did not fit that machine's memory.

| Scenario | Code | Result |
|---|---|---|
| `bad-encoding-at-rate-limit` | Before | At most 59% of the nodes rejected a block. Out of memory after about 100 s |
| | With the fix | All nodes rejected all 16 blocks, the last after 28.9 s in the burst and 10.0 s at the end. The next honest blocks had a p99 of 7.7, 6.6 and 3.5 s |
| `large-fraud-proofs-at-rate-limit` | Before; the fix does not apply to large proofs | No node rejected a block. Out of memory |

**Cost in trust.** In a network with more than about 2,500 connections per relay, the later blocks of a series have the evidence `rejection_certificate`. A wrong "rejected" is no easier:
nodes already accepted a certificate for any block. But a wallet that treats that evidence as "unknown" loses those rejections. A certificate does not overturn "available" as a proof does,
which matters only if both quorums collude.

**Cost in time.** If a third of the storage nodes or half of the relays do not vote, those rejections come 4 s later than before, and cost the full proofs.

**Still open.** P3's deadline. A block took 33 core-seconds on the storage nodes, 49 on the relays and 45 on the light nodes, and that machine has 32 per 2 s. So the storage nodes
alone fill it, whatever the evidence costs. Separate machines were not measured. The overload with large proofs is not explained, and [late votes](rejection-votes-time-out-in-overload.md) were not its only cause.

Later work found [copies between servers](fraud-proof-copies-between-servers.md) and [the cost of notices](fraud-notice-costs.md), and has newer figures.

**Tests** (relay). `TestSeriesOfMisencodedBlocksCostsOneProof` fails without the fix. `TestKnownIssueBurstOfProofsWithoutACertificateIsRejectedLate` is expected to fail; it models a relay's bandwidth, not the shared machine's CPU time.
