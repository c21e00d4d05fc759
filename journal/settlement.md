# Commitments that cannot halt a rollup

## Problem

op-node's `AltDADataSource` has no status for "skip this generic commitment". It retries 400 and 503 forever, and a lasting 404 is
fatal. So one invalid commitment from the batcher froze withdrawals. A server can only answer 200 with a payload that the frame parser
drops, and then two servers that disagree fork the rollup. The answer must be a function of the commitment and of fixed configuration.

## The commitment

It holds the header and the joint certificate, 246 bytes instead of 43 at the reference roster.

| Option | Outcome |
|---|---|
| Storage certificate only | The producer already has it, but storage nodes alone could then halt the rollup, with a block that no light node calls available |
| Joint certificate (chosen) | `POST /put` polls two relays for it, so it needs half of the relays |
| With the producer's Ed25519 signature | Ethereum has no precompile for it, so the contract and the gateway would disagree. Voters check it anyway |
| `Header.Verify` as the validity rule | It reads `max_block_size`. Lowering that limit would have turned old commitments invalid |

A commitment of an earlier epoch gets 503, since discarding it would change an answer. A later epoch must be invalid, or posting one
would halt the rollup. Both rules are provisional until rosters have transitions.

A status that the handler never sees was the least obvious halt: `net/http` answers 431 to a request head above 8 KiB, and calldata
can have megabytes. Raising the limit to 20 MiB would let each unauthenticated connection hold that much. Rewriting the 431 would
discard a valid commitment behind large headers. The listener instead drops the excess of the first request target of a connection,
and replies close the connection. Without that, the two oversized cases of the derivation test fail.

## The 43-byte commitments

| Rule | Failure |
|---|---|
| Invalid if the servers do not know the header | The producer posts the hash first and has it certified later, so early and late gateways disagree |
| Valid up to a cutoff height, if known | After pruning, a wrong hash below the cutoff cannot be told from a right one: 503 halts, and discarding forks |
| A flag per gateway | A gateway without it silently derives another chain |
| A list whose digest is in the network file (chosen) | Needs an upgrade step. Until then the answer is the block or 503, which never forks |

The list comes from L1. Servers cannot generate it, because they have pruned the older headers.

## The contract

The key of a certificate is the stored total minus the absent keys: 99 additions instead of 166 at the smallest quorums. Keys are
contract code, at about 130 gas per read instead of 16,800 from storage. Storing the negated total leaves no field arithmetic in
Solidity.

| Inbox transaction, 200 storage nodes and 64 relays | Gas |
|---|---|
| Testing each of the 264 bits | 357,801 |
| Visiting only the absent bits | 343,517 |

The first version of that loop lost the signer count and accepted a certificate without storage signers. The comparison with the Go
verifier on correctly signed sub-quorum certificates caught it.
