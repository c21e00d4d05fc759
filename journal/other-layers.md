# An empty reply needs a reason that holds for the rollup

op-node drops a commitment for good when it gets an empty 200, and retries after 503. So 503 is always safe, and an empty 200 is safe only if no honest server could have given a block.
22014cf gave one in two cases where it could not know that.

**A mistyped validity hash** (with `0x`, one digit short, or as the password) counted as no hash, so another network's commitments were discarded by a gateway with a rollup record.
Accepting more spellings would only move the boundary. Now any credentials other than the right hash forbid discarding, and those that look like a hash fail every request, so the mistake shows at once.
Refusing all unknown credentials outright was rejected, because a URL with the user name of a proxy worked before. A producer's token can be 64 hexadecimal digits, so its password is exempt.

**Another layer's commitment** was "invalid", so a rollup that had moved to dasnet lost its history.

| Option | Result |
|---|---|
| Discard, and add a flag to forward | The default stays wrong, silently |
| Discard after the first dasnet commitment on L1 | The client of optimism v1.22.0 sends no L1 block number, and a rollup can also move away or fail over |
| 503 unless a flag forwards or discards it | Chosen. A batcher can now halt a default gateway with one such commitment until operators add `--discard-other-layers`. It can already halt the rollup by posting nothing |

Bytes that no layer can use stay invalid: an unknown type, a keccak commitment of another length, and layer bytes from `0x7f` to `0xfe`.

**A trailing slash** in the server's URL made the request line start with `GET //get/`, which the truncation of oversized commitments did not match. The same code now drops repeated slashes, which also saves a redirect per read.

Tests, all seen failing: `TestCredentialsOtherThanTheValidityHashDiscardNothing`, `TestCommitmentOfAnotherLayerIsNotDiscardedByDefault`, `TestTrailingSlashesOfTheServerURLChangeNoReply`.
