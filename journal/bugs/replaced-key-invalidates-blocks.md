# Replacing a key made certified blocks unreadable and invalid

**Found by** a user's report: replacing one key in place made 22 of 30 blocks unreadable.

**Cause.** The network ID depends only on the name and the producer's key, so `dasnet network create --force` gave the same ID to other keys
without a word. The servers refused their data directories, but their error advised emptying them. Gateways then called old commitments invalid.
The same command reset every omitted parameter, so moving a server could shorten the retention from 30 days to 7.

**Fix.** `--force` refuses to change the roster of the file that it replaces, and omitted flags keep that file's values. The servers' error no longer advises
deleting data. A gateway [refuses the changed file](wrong-network-file-discards-blocks.md) if it has an archive or gets the validity hash.

**Still open.** A key cannot be replaced or revoked; that needs roster epochs. Operators who edit the file, delete every data directory and run
a gateway without an archive and without the hash leave nothing that knows the old keys. Deriving the ID from all keys would not help: old commitments
would be those of another network, which are invalid too.

**Cost.** Adding a member to a file whose network has never started needs that file deleted first.

**Tests.** `TestReplacingANetworkFileCannotChangeItsRoster`, `TestReplacingANetworkFileKeepsOmittedParameters`.
Such a gateway [now answers 503](wrong-network-file-discards-blocks.md#a-safe-default-without-the-hash) until it has served a block under the new keys.
