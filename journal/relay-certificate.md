# Relay certificate

## Problem

At 680bb75 a verdict needed samples from 32 distinct exits, only to show that an honest relay had the whole block. That tied each verdict to
about 50 relays, so the loss of a third of them broke nearly every node's circuits. Signatures of half of the relays show the same. They must
add almost no latency and no second pairing check, survive half of the relays voting invalidly, and exist for blocks that predate them.

## Options

Only the chosen options were built. The figures for the others are calculated from `journal/library-cryptography.md`.

| Question | Option | Consequence | Chosen |
|---|---|---|---|
| Form | A second certificate | A second pairing check: 1.1 ms more of a light node's 2 ms | |
| | One sum of both roles' votes, two bitmaps | 1,086 in place of 1,061 µs, and 8 bytes (`BenchmarkVerifyCertificate`, fastest of 60) | Yes |
| Storage certificate | Carries an empty relay bitmap | Its length depends on the relay count | |
| | Omits the relay bitmap | Readers need no relay keys. Servers refuse relay signers in it, or one server could make it unverifiable for those readers | Yes |
| When to vote | After the storage certificate | One more network delay for every verdict | |
| | On verifying the block | Overlaps the storage nodes' fsync and their two hops | Yes |
| Who aggregates | Four aggregators, like storage nodes | 256 votes, but a second hop, and timeouts when they fail | |
| | Every relay | 4,032 votes of 129 bytes, one hop, no timeout. A relay would verify a received certificate anyway | Yes |
| Missing certificates | Each relay broadcasts its old votes again | Receivers keep 128 votes per relay, so relays that start minutes apart never hold a quorum for one block | |
| | Each relay requests the others' votes | A ledger remembers "verified", so the last relay to reach a block completes it | Yes |

## Latency

A relay checks the sum of the votes as soon as it has a quorum and the block. If the storage certificate comes later, one point addition remains.

With a temporary log line per ledger update, `dasnet devnet --storage 12 --relays 21 --light 0 --block-size 2MiB --interval 2s --blocks 12` on 8 cores
with a load average above 35 gave 252 delays from a relay's storage certificate to its joint certificate: median 0.12 ms, 90th percentile 18 ms,
maximum 65 ms. The relay aggregated by itself in 149 cases, and gossip came first in the others. Relays that verify blocks more slowly than storage
nodes will show that difference here, but exits could not serve samples any earlier.

## Invalid votes

`BenchmarkAggregateRelayVotes` with 64 relays: 1.1 ms for honest votes, and 118 ms when every second vote is invalid. The storage nodes' bisection
was therefore not enough: colluders could add that to every block, and repeat it without limit for a withheld header by evicting their own votes
and sending them again. An honest relay never sends an invalid vote, so its sender is now ignored for a minute.

Votes arrive before headers, so the table cannot be keyed by known headers. A global limit would let one relay evict honest votes with invented
hashes. Each relay has its own queue of 128 instead, and a hash costs no pairing until the block or its storage certificate is present.

## Repair rate

My first plan was 16 repairs per second for each relay. But each repair costs every relay a signature (0.26 ms) and a pairing check (1.1 ms), so 64
relays would have used 1.4 cores each. The limit is 16 per second for the whole network, 2% of a core: 7 days of 4 s blocks take 2.6 hours, and a
light node's default window of one hour takes a minute. Random delays keep relays on different blocks. A relay that must fetch blocks first is
limited to 2 MiB/s, the reference load's own rate. Its effect on new blocks at the reference load was not measured.

That loop reached only 2 to 3 blocks per second when every relay had missed the same blocks: each fetched a block inside its own share of the 16 per
second, and all fetched the same one. Fetching is now a separate loop, at up to 16 blocks and 16 MiB per second. In simulated time, 6 relays
repair 48 of 48 small blocks within 8 s of their start, instead of 24. The byte limit still holds 8 MiB blocks to 2 per second.

## Keys

A relay's released key file has no BLS secret. Rewriting it would invalidate operators' backups, so the secret is derived from the identity seed
with HKDF. The network file still has to change, because nobody else can compute the public key.

## Tests

Each of these changes fails a test of `internal/server/voting`: no exclusion after an invalid vote; a vote after any fetch of an old block; no
aggregation on the storage certificate; a requested vote for an unverified block; a hundredfold repair rate; no fetch during repair; and a gossiped
joint certificate checked for the storage quorum only. `internal/protocol/header` verifies both kinds with circl. In a one-off check, go-ethereum
1.17.10's EIP-2537 precompiles accepted the test vector's joint certificate, and refused it with one key missing.
