# `network create --force` restored the old address of a moved server

**Found by** an operator who moved a relay by editing the network file, as the manual says, and then changed `--max-block-size`.

**Cause.** A member's address has two copies, in the network file and in the member file, and the command always believed the second.

**Options.**

- Always keep the network file's address. That breaks the other documented move, a reprinted member file with `--force`.
- Compare modification times. Member files travel by mail and `scp`, which reset them.
- Refuse every difference. Each later parameter change would then need a new member file from every operator who ever moved.

**Fix.** The network file wins over a file of `keygen`, which cannot be newer. A reprinted file can be older or newer, so it moves a server only in a
run that changes nothing else; with a parameter change the run is refused. Each difference is printed. `network upgrade --force` had the same fault, and refuses too.

**What remains.** A server that moved by a reprinted file and then by an edit moves back in a run without parameter changes. That run prints the move.

**Tests,** seen failing: `TestReplacingANetworkFileKeepsEditedAddresses`, `TestParameterChangeDoesNotApplyAnOutdatedMemberFile`, `TestRepeatedUpgradeKeepsTheAddressesOfTheNewerFile`.
