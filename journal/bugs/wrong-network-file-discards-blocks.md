# A gateway with a wrong network file called valid commitments invalid

**Found by** reading the documents, which stated it as a limit. Confirmed with real processes: with one storage key replaced in its file, a
gateway answered a valid commitment with an empty 200, on which op-node derives another chain.

**Cause.** The gateway decided validity from its file alone, and nothing checked that file.

**Fix.** Three checks turn the wrong answer into 503 or a refused start.

1. The first empty 200 needs a confirmation of the keys: a caught-up server whose handshake has the same roster digest, or the archive.
2. The archive records the digest and `legacy_commitments` in a new `roster` object. It outlives a replacement on all servers.
3. op-node's URL may carry a hash of all that decides validity as its user name. The documented command has it.

**What no gateway can fix.** Take a request without that hash, and a commitment that is valid on network G at a gateway with the file of the
running network F. If the rollup settles on F, the batcher posted it and the answer must be an empty 200, or the rollup halts. If it settles
on G, the answer must not be that. The gateway's inputs are the same in both cases. Waiting for a first valid commitment does not separate
them, because op-node repeats one request at a restarted gateway. The same holds for a line that is missing from the pinned legacy list: only L1
tells it from an invalid commitment.

**Cost.** A gateway that has reached no server since its start, has no `roster` object and gets no hash answers an invalid commitment with 503.
That includes a read-only gateway on an archive that only older releases filled. Whoever can write to the archive can keep a gateway from
starting. Older releases ignore the new object.

**Tests.** `TestValidCommitmentIsNotDiscardedUnderKeysThatNoServerConfirms`, `TestArchiveConfirmsOnlyTheNetworkFileThatFilledIt`,
`TestValidityHashOfTheClientSelectsTheNetworkFile`.

## A safe default without the hash

The hash is optional, so a new verifier with another running network's file, replaced keys, a wrong `"none"` or an incomplete list still forked silently.
By the argument above, one of the two cases must get the wrong treatment, and the gateway had chosen the fork.

It now chooses 503 until it has served a block for a commitment of version 2. A gateway with a wrong file never gets that far, and legacy commitments precede
all others on L1. Verification alone does not count, because after one key is replaced, the certificates that lack its vote still verify. A commitment that no file makes
valid, or that servers contradict, is still skipped at once. The archive's new `rollup` object keeps the evidence across restarts. Older releases ignore it.

**Cost.** Without the hash, op-node waits at a well-formed forged commitment that is the first which its gateway gets: at the start of the rollup, or after a restart without an
archive. With an archive, the 43-byte form of an existing block does that after a restart too. Adding the hash ends the wait. Requiring the hash for every empty reply would have
let one transaction halt every op-node that follows the manual of ae93e62.

**What remains.** A gateway that serves the rollup of F gives a client of G without the hash the answer that it owes F's clients for the same request. A legacy commitment names no network,
so F's servers also contradict those of G. And a published hash of an incomplete list *defines* the omitted commitment as invalid.

**Tests.** These four were expected to fail, and pass with the same assertions: `TestFileOfAnotherRunningNetworkDiscardsNothingWithoutAValidityHash`, `TestBlockStaysValidAfterAKeyIsReplacedOnAllServers`,
`TestLegacyCommitmentThatOperatorsOmittedIsNotDiscarded` and `TestArchiveWithoutARosterObjectDiscardsNothingUnderAWrongNone`. Now expected to fail:
`TestGatewayInUseByAnotherRollupDiscardsNothingWithoutAValidityHash`, `TestLegacyCommitmentThatThePublishedHashOmitsIsNotDiscarded` and `TestForgedFirstCommitmentIsSkippedWithoutAValidityHash`.
