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
`TestValidityHashOfTheClientSelectsTheNetworkFile`. Expected to fail: `TestFileOfAnotherRunningNetworkDiscardsNothingWithoutAValidityHash` and
`TestLegacyCommitmentThatOperatorsOmittedIsNotDiscarded`.
