# Approvals in commitments

## Problem

Before epochs, the network file alone decided whether a commitment is invalid. With them, a gateway discarded a commitment of an unknown epoch once both quorums of its
latest epoch had [denied a link](epoch-links.md#a-denial-by-retired-keys). Retired servers have no reason to guard their keys, so a new gateway with an old file could be made to derive another chain.
The next epoch's members could also sign a header before their link existed, which a gateway called invalid and later valid.

The gateway sees its file, the commitment, and what old keys sign. The only keys that it knows and that stay honest are the administrators', and they are offline. So the evidence must be in the commitment.

## Options

| Option | Result |
|---|---|
| 503 for every unknown epoch | One forged commitment halts a rollup for good |
| A hash chain whose next preimage each link reveals | 32 bytes whatever changes, but one secret outside the threshold, whose holder can halt every rollup and whose loss ends all transitions |
| An optional approval that only new gateways read | A malicious producer or batcher omits it, and the commitment is again valid for one gateway and invalid for another |
| Only the approval of the commitment's own link | Constant size, but one replaced administrator key ends the protection of all earlier files |
| One approval per set of administrators, without a limit | Each rotation of a key makes every later commitment dearer, for good |
| The same for the latest 8 sets (chosen) | 87 bytes in the usual case, at most 689, and none in the root epoch |

An approval is the signature that a link already has, now over the network ID and the epoch too. Compressing it cut the first estimate of 134 bytes to 86.
In the inbox contract each costs 2,100 gas, of 214,000 with 12 servers (`contracts/check.sh`). As plain calldata it costs 3,440.

Verifying approvals in the contract would cost a pairing check each, 103,000 gas. It compares one hash instead, which needs every verifier to hold the same bytes.
The link hash did not cover the administrators' signature, so any further administrator could have given the contract another valid encoding, and made it refuse every commitment.
The storage nodes now agree on the signature as part of the proposal.

## The denial stays

An approval only forbids a discard. Deciding offline would let us delete the denial, but the validity hash does not cover the administrators, so that released networks can add them.
A file with none, or with the wrong ones, would then discard every commitment of a later epoch, without any attacker. Such a file still rests on the denial.

Porting the tests to such a file showed that an honest server's link did not refute the denial there, because the gateway could not verify it. It can verify the storage certificate, and that now suffices for a 503.

The price: with a proposal that the administrators signed and that never became a link, a batcher can make op-node wait. Any link ends the wait. Before, the servers' denial did.

## Headers that retired keys certify

Both retired quorums can still certify a new header at a height of their own epoch. No rule for gateways can discard it:

1. A gateway whose file ends with that epoch gets the commitment, and the block from the colluders. Its view is exactly that of a network that never changed, in which it must serve the block.
2. op-node sends no time, and requests old commitments again, so another gateway cannot give a different answer "because it is later".
3. That gateway may therefore serve the block or answer 503. If the colluders withhold the block, the rollup halts.

An approval does not help, because the forger uses the epoch that the gateway knows. Keys that erase their past do not either, because colluders keep theirs.
The attack needs a batcher and two quorums that could have done the same while their epoch ran, and it yields no wrong answer. A verifier with a clock refuses such a header:
servers once the epoch is closed, wallets by their trust period, and the inbox contract a day after the link.
