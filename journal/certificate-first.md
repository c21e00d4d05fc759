# The rejection certificate comes before the proof

## The problem

At 22014cf a relay offered the fraud proof for a mis-encoded block, and a certificate only for large proofs and for series. A proof has about 110 KB, so with
780 subscribers one bad block cost a relay 100 MiB, more than twice an honest block. On 1,000 machines the honest blocks after such attacks took 9 to 32 s, and half of the
light nodes missed the last two. A light node already accepted a certificate, so sending it first adds no trust.

## Options

| | Per light node | Result |
|---|---|---|
| Proof first, certificate for series (22014cf) | 110 KB | Needed a rule for "costly" proofs, which depended on the neighbouring heights and the number of connections |
| Certificate only | 375 B | Not built. Colluding storage nodes do not vote, and the block would never be rejected |
| Certificate first, proof after 1 s or when none can be expected | 375 B with honest storage nodes | Chosen. It deleted the rule for series |

With 30 storage nodes, 16 relays, 4,000 light nodes and two bad blocks among twelve of 8 MiB, one run each on a busy machine:

| | 22014cf | Certificate first |
|---|---|---|
| Light node's download per block, over all twelve | 27,043 B | 20,755 B |
| Last rejection | 365, 340 ms | 756, 587 ms |

So where bandwidth is free, the certificate is 0.3 s slower: it costs a round of votes.

## Details that the first version got wrong

- **Every relay asked every server.** That was rare before, and would now happen for each bad block: 64 x 264 requests. Relays now start in the header's ranking, two every 200 ms.
- **A first round after 50 ms** reached servers that were still decoding, which makes them pull rows from the asking relay. It is 125 to 250 ms.
- **A light node ignores a certificate for a block whose joint certificate it holds.** It would then never have heard of the proof. A Rejection therefore carries the proof's size.
- **1 s is too short for large proofs.** Votes that are 2 s late would send 1.1 MB to every light node, so those wait 4 s.
- A greeting offers the proof without waiting, so a node that is dialing can still report `fraud_proof`. Tests that start a node just before the block accept either evidence.

## What it does not fix

With colluding storage nodes there is no certificate, and the 100 MiB remain. So do the notices on all standby connections: 9,400 writes and as many acknowledgements per relay with 64 relays.
A light node needs only one honest relay of its twelve, and no relay knows whether it is that one, so I found no way to omit any. [sixty-four-relays.md](sixty-four-relays.md) has the measurements.
