# The link between epochs, and how readers follow it

## Problem

No member could join or leave, and no key could be replaced. The only way out was a new network, whose gateway discards every posted commitment.
A link has to be cheap for a wallet, verifiable by a contract, and independent of the producer, and a gateway must never give one commitment two answers.
The storage nodes' agreement on a link is a separate decision.

## Who fixes the first height

| Option | Result |
|---|---|
| The administrators sign it | Rejected. Offline signatures take hours or days, and a hostile producer can advance 33 heights per block. It would pass any height, and so block its own replacement |
| Whoever publishes the proposal | Rejected. Anybody who sees the signed proposal, the producer included, could split the nodes' single votes between two heights |
| Each node promises a ceiling, and any height above a quorum's ceilings is valid | Safe for the old epoch, but two verifiers could hold different first heights, so a height would not have one epoch |
| The storage nodes agree on it, and vote once, after that | Chosen. The link hash covers the height, and the format has no rounds |

A producer that is gone needs no second mechanism: the next one starts at the first height, and the heights between stay unused.
A proposal expires after 14 days, since otherwise one that the administrators had abandoned could be published until the next link.

## Format

- Administrators have BLS keys, because the EVM has no Ed25519. A link then costs two pairing checks with any number of signers.
- The signed part has fixed width, and repeats the hashes of the next keys. The contract and a wallet's notice take those 395 bytes without the roster.
- Unchanged keys are indices into the outgoing epoch. Addresses are always written, because operators may edit them in their own copies of the root.
- A verifier skips the proofs of possession and the subgroup checks, which the administrators and a storage quorum have made. If those collude, they own the network anyway.
- Links are appended to the network file, so no program needs a second input, and a `Network` value carries its chain through the released APIs.

`go test ./internal/protocol/epoch -run - -bench VerifyLink`, with 200 storage nodes and 192 relays, on a busy machine:

| Link | Bytes | Verification |
|---|---|---|
| One new member | 10,687 | 6.1 ms |
| Every server new, which is also what any link would cost without indices | 93,077 | 26.8 ms |

## Administrators of a released network

They are outside the validity hash and the handshake's digest, so servers take the upgraded file one at a time and rollups change nothing.
Two gateways with one validity hash can then differ in their administrators. That is safe, because a link that a gateway cannot verify is no denial: it answers 503.
Accepting a first link from the storage quorum alone would have spared old files the upgrade, but would let those keys take over without a relay or an administrator.

## Gateways

An unknown epoch is invalid only after a quorum of the newest storage nodes denies it, in replies that are younger than the request. A node that has voted for a link counts as undecided.

A commitment that retired keys certify above their last height gets 503, not "invalid". A gateway without the link finds that certificate valid, and one malicious server
can give it the block, so "invalid" would be a second answer. Nothing is lost: the same keys can halt derivation with a height inside their epoch.

## Readers

| Question | Chosen | Rejected |
|---|---|---|
| When is a block absent? | After the same denial. It adds a round trip, and one request per server, to each miss | Asking three servers: with a third lying, one miss in 27 would be wrong |
| When is a height of a switched-off epoch pruned? | When over a third of the newest storage nodes say that the epoch has expired | Inferring it from a later epoch's pruning, which is wrong when the retention changes. A reader has no clock for it, since a link cannot know when its predecessor ends |
| How does a follower learn of a link? | From its two watched servers, every 15 s and after 2 s without a block | Every 2 s, which would double a follower's requests |
| Do range proofs carry links? | No, the verifier's file has them | Up to 93 KB per epoch in every proof |

## Mistakes

- The first format named the root only by a link hash of zero. A gateway with a wrong relay key in its root could then verify a link that replaced that relay, reach the new servers,
  and take that as a confirmation of its file. The body now starts with the outgoing roster hash.
- The first rules refused a new storage key at the address of a leaving one. That is the natural way to replace a key, since one process can run both. It now needs `--share-address`.
- Nothing in the first plan kept an operator from publishing an epoch whose servers do not run, which no later link can repair. `publish` now asks each address for its keys.
- The first search for links had no deadline and was not shared. With every server silent, each failed read would have dialed them all, 250 ms apart.

## A denial by retired keys

A review showed that a retired storage quorum, or retired nodes that restart with empty disks, could deny the link to a gateway with an old file, which then discarded valid commitments.
That gateway sees only its file, the commitment, and what the retired keys sign. The same view arises when nothing has changed and a batcher forges a later epoch, which must be skipped.

| Option | Result |
|---|---|
| Always 503 for an unknown epoch | Never wrong, but one forged commitment halts every rollup's derivation for good, forced inclusion too. That needs one key, and the denial needs hundreds |
| A trust period, as in wallets | A network file has no date, so each new gateway would wait for its operator. Within the period the attack remains |
| A denial needs both quorums and an epoch with a block, and any other server's link refutes it (chosen) | It takes the keys that could certify a false block, and the absence of every other server of that epoch. Emptied servers have no block. A forged commitment waits for half of the relays, and up to 4 s for silent servers |
| Each commitment after the root epoch carries an approval by every earlier set of administrators | Not built. It is the only complete fix, because no server's word counts. It adds 134 bytes per set to each commitment of 313, for good, and changes the link hash and the contract. A file without administrators would still need the denial |

## Headers that retired keys certify

Both quorums of an ended epoch can certify a header at one of its heights at any later time. Whoever knows *when* it first appears can refuse it:

| Verifier | Its clock |
|---|---|
| Servers | The next epoch's first certificate closes the epoch |
| Wallets | The trust period |
| The inbox contract | A day after the link. A working successor starts within 1,024 heights of at most 10 s, and a batcher has 12 hours. It costs 1,000 gas per commitment |
| A gateway | None: op-node sends no time, and derives old commitments again |

A later link could commit to the ended epoch's headers, so that a gateway discards all others. That was rejected. A gateway without that link cannot tell its view from an unchanged network, so it
serves the block if the retired servers supply it, and two gateways would derive two chains. 503 is the only answer that agrees with both, and it halts the rollup.

## Sizes

With 200 storage nodes, 192 relays and addresses of about 12 bytes, from `go test ./internal/protocol/epoch -run - -bench VerifyLink` on an AMD EPYC:

| | Size | Verification |
|---|---|---|
| Summary | 395 B | Two pairing checks |
| Link with one new member | 11 KB | 6 ms |
| Link that replaces every server | 93 KB | 27 ms |
