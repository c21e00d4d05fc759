# The documented move of a server made the gateway discard valid blocks

**Found by** the operator tester of the last round. `network create` without the current file wrote `legacy_commitments = "none"` and the default limits. The gateway then answered a certified 43-byte commitment with an empty 200.

**Cause.** The manual told operators to assemble the file again, and the command cannot tell a running network from a new one.

**Fix.** The manual now says to edit the address. `network member` marks its output with a comment, and `network create` refuses such a file unless it replaces the current file or gets `--new`.

**Cost.** A new network from reprinted member files needs `--new`. Member files that were edited by hand or printed by an earlier release have no mark.

**Tests.** `TestMovedMemberNeedsTheCurrentNetworkFile`.
