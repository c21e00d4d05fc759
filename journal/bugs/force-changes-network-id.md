# `network create --force` changed the network ID without notice

**Found by** the tester of this round's fixes, after omitting `--id` or replacing the producer's key. The retention also fell to its default.

**Cause.** The replaced file was recognized only by its ID, and both triggers change the derived ID.

**Fix.** Without `--id`, the ID of an output file with the same name is kept, so the parameters are kept and the keys compared.

**Cost.** Replacing the producer's key before launch needs the file deleted, as for other keys.

**Test.** `TestReplacingANetworkFileKeepsItsID`.
