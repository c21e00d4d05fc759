# Agreement on the link that ends an epoch

## Problem

A link needs the outgoing storage quorum, at most one may exist, and no old block may be certified at or above its first height. The plan was that each storage node signs at most one
proposal and then stops voting at its first height. That is safe, but it can stop the network for good:

- Two approved proposals, or two first heights for one, split the signatures. Neither gets a quorum, nobody may sign again, and every signer has stopped voting.
- A first height that administrators sign is hours old when it is published. If blocks pass it while nodes sign, more than a third has signed and more than a third has voted above it.

## Options

| Option | Fault |
|---|---|
| Administrators sign the first height and an attempt number | Each failed attempt needs the offline keys again, while the fences of the last one stop the blocks. A hostile producer can outrun each attempt |
| Release a signer when a block above the first height is certified | No such block exists once more than a third has signed |
| Derive the first height from the head, such as the next multiple of 128 | Nodes disagree at the boundary |
| Give each epoch its own range of 2^32 heights | No agreement on a height is needed, but two proposals still split, and heights jump for every user |
| Paxos among the storage nodes, then one signature | One malicious coordinator tells two halves different decisions, and the network stops |
| Locks with certificates, as in PBFT and Tendermint, then the signature (chosen) | Four round trips and three writes, once per epoch |

The commitment could have been the link's certificate, but then the link and the contract would have to know rounds.

## The argument

The rules are in [transitions.md](../docs/formats/transitions.md#agreement). The argument needs one honest node among the n - 2f that two quorums share.

*One link.* Suppose a quorum commits a ballot in round r, and take the first certificate of phase 2 in a later round for another proposal or first height. The two quorums share a node.
That node prepared after it committed, because it commits nothing below a prepared round. So it had a lock of round r or later, and every such lock then had the committed ballot's proposal
and first height. It would have refused. Within one round each node prepares one ballot.

*No block above it.* The first height was once prepared on the basis of an endorsement. That quorum shares a node with the signers of any block. The node has the header in its ledger before it
checks its fence, and reads the ledger under the same lock under which it lowers the fence. It therefore refuses either the ballot or the block.

*Old disks.* Every certificate has an honest voter, so a witness quorum has stored each certified preparation and commitment, as it has a block's header. [Every later start quorum knows them](../docs/durability.md#quorums),
so a node that lost its disk has them again before it answers. A malicious node counts as an old disk.

*Progress.* An endorsement promises nothing, so a proposal that some nodes refuse stops no block. After it, a coordinator that has the reports of a quorum can always finish a higher round:
a lock needs no second check of heights, because its quorum's fences have not risen. Conflicting proposals only compete for the lock.

## Details that came from writing the argument

- **The fence never rises before the decision.** With a fence that followed the latest round, blocks could pass a locked first height, and the locked nodes could then prepare nothing else.
  A fence that only falls makes each lock permanently feasible, so its next round skips the check of heights.
- **Endorsement is a phase of its own.** Validity depends on the clock and on which epochs a node believes to be retained. If a node set its fence when it accepted a proposal,
  a third that accepts and a third that refuses would stop the blocks until they agree. It also spares relays and restarted nodes the proofs of possession.
- **Old disks reuse the witness quorum.** 2f + 1 storage nodes would have been simpler, but replacing a lost third is the main use of a transition.
- **A copied round is granted to nobody,** like a copied term.
- **Rounds are bounded by the clock,** or one request for round 2^64 - 1 would end all transitions. Rounds taken from the clock were rejected, because skew would then matter without any attack.
- **The upper bound on the first height is the node's height limit.** It was first 64 above the node's highest header. After a long stall a producer can show a far higher header
  to some nodes only, and then no first height suits both groups.

## Checks

The rules are pure functions. A model runs them on 10,000 random schedules with 6 nodes, one of them malicious, restarts and copied states, and then requires that an undisturbed coordinator finishes.
Without any one of five rules it finds a violation within 750 schedules. The model has no lost disks. Those are covered by the argument for witness quorums, and by a test of whole
servers in which all storage nodes crash at eight points of the agreement and two lose their disks.

## What an independent review found

The model has a malicious node and no lost disks, and the test of whole servers has lost disks and no malicious node. Together they break the first property: only the coordinator checks the witness quorum.
Of 6 storage nodes, a malicious coordinator collected all four certificates from itself and three others. One of those lost its disk, the other two stopped, and the emptied node became current through
4 storage nodes and the relays, none of which had a promise to report. The same proposal then got a second link with another first height.

The missing invariant: a vote must attest the witness quorum, because a certificate is all that later phases see.

| Repair | Result |
|---|---|
| Each signer stores the decision on a witness quorum itself, before its vote for the link | Rejected. It prevents the second link but not the second decision. A coordinator that shows each decision to half of the servers then stops the network at its fence for good |
| The same for the lock only | Rejected. A node prepares a higher round, loses its disk and then stores the older lock, so two ballots are decided |
| Each voter forwards the request of phases 2 and 3 to a witness quorum | Rejected. The rate limit on rounds is per coordinator. A forwarded round either bypasses it or spends an honest node's allowance |
| Each voter asks a witness quorum whether it holds the promise, which only the coordinator can give it (chosen) | The old argument holds unchanged. Two requests per pair of servers and transition, and two more with a mixed quorum. The check runs outside the request's handler, of which a server has only 32 |
| Relays sign what they store, and a certificate with fewer than 2f + 1 storage nodes needs their signatures | A signature does not show that all members held the promise at one moment, which the third form of a start quorum relies on |
| Require 2f + 1 storage nodes | A lost third could not be replaced |
