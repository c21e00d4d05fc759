# The rejection certificate

## Problem

A producer that withholds the root list forces a proof of 1.1 MB, which takes 6.9 s of a relay's 1 Gbit/s for 780 subscribers. If it also
hides the wrong root of a block over 1 MiB, there is no proof, although every server knows of the fraud. That block stayed "unknown" for good.

## Decisions

**Relays request the votes.** The first plan pushed them, like availability votes: 17,000 messages per block for 264 servers, a table of
unverified votes on every relay, and resends on every storage node. It also had a hole. A server keeps its first proof, so a producer
could give the storage nodes a compact proof and the relays a large one. Storage nodes that vote only without a compact proof would then
never vote, and voting always would tax the common case. With requests, the relay that needs a certificate asks, and any server that has
verified the fraud answers. Blocks with compact proofs cost nothing, and one backoff covers lost messages and outages. The price is a
delay of 250 to 500 ms. The pushed variant was not built.

**A certificate changes nothing on a server.** Treating it like a proof would have freed a download earlier. But the coalition that can
forge it could then stop honest servers from recovering a block that light nodes found available, which would defeat the third defence.

**Compact is a size, not a kind.** A notice is unverified, so a node knows only the size. 256 KiB covers the line proof of a 32 MiB block.

**The wait for a certificate is 2.5 s.** Pulling too early costs 55 GB at the reference load, and pulling too late misses P3 when over
a third of the storage nodes refuse to vote. A large proof already waits 1.1 s on its finder, so the certificate usually precedes its notice.

**The history's format is unchanged.** It records each verdict's reason, which names the evidence.

## Results

Last rejection in single runs at the scenarios' own sizes, on 8 cores, without `--share-signature-checks`. The earlier figures are those
that af5d448 published, with that flag.

| Scenario | af5d448 | With the certificate |
|---|---|---|
| `large-fraud-proof` | 4.9 s | 0.8 s |
| `large-fraud-proofs-at-rate-limit` | 5.9 s, and 5.6 s for the next honest block | 3.0 s in the burst, 1.0 s after it, and 0.5 s for the next honest block |
| `hidden-root` | Never | 1.1 s |

The second scenario missed P3, at 11 s, in a run in which other processes took 75% of the machine. Each of its 500 light nodes
spends a pairing per block, and every server decodes all six blocks of the burst.
