# Terms in place of reservations

## Problem

On 1,000 one-core machines, five blocks at once with a third of the storage nodes down took 21.5 s. The producer was busy for 20 s with about 17,000 packets per block while
the servers idled. A keyed submission passed through a reservation, the votes, the certificate log, a confirmation, a listing, a write test and a delivery record, and with a
third down most of them took two or three rounds to 197 servers. A verdict took 4.25 round trips and a receipt 8. While a block was overdue, the producer also asked all 264 servers for their heads twice a second.

Every one of these exchanges answered a question that changes only when a producer starts: is another process using this height or this key?

## Options for the fence

| Option | Fault |
|---|---|
| A term that only fences the producer's link | A header that the new term missed spreads by gossip and is certified. Its key has by then got another height, so the key has two blocks and, from the resumed process, two receipts |
| Also fence votes, and let the new process re-announce the headers that it keeps | A third process cannot tell which of two headers of one key the second kept. Paxos stores the ballot of each acceptance for that; a header cannot be signed again without changing its hash |
| Lease a range of heights, and skip it at a start | Each restart with a third down leaves 15 heights unused, and keys are not covered |
| An allocation: a signed list of (first height, term), stored on a witness quorum (chosen) | One more exchange per start. Gaps must be listed as unused, or a header below the boundary that nobody reported would survive |

So a term fences first votes and witnesses, not only the sender, which is more than the first plan had. It still stops no verification, rejection or recovery.

Two details came from writing the argument down. The report must carry the claim: a report from a server that has not promised says nothing about its later votes.
And a server that knows a term only from its disk or its peers grants it to nobody, because it may have learned the loser's claim.

## Keeping the guarantee for a block without a receipt

The reservation also protected the height of an available block that had no receipt. With n - f signers and half of the relays, such a block can be hidden from a later start quorum.
"Votes are the witnesses" alone loses that guarantee whenever a third of the storage nodes is down.

| Option | Fault |
|---|---|
| The producer finds witnesses before it disperses, while it sees a third down | Two more round trips, and nothing for the blocks in flight when the nodes fail |
| Aggregators wait for the producer's "witnessed" | No block completes without its producer, and a malicious one skips it |
| Relays need r - g votes for a joint certificate with fewer than 2f + 1 storage signers | A block certified during an outage never gets one while half of the relays are down |
| The aggregator finds the witnesses beside the certificate log (chosen) | A certificate that restarted nodes recreate without a start quorum must be exempt, or two thirds of the storage nodes alone could not serve it |

The exemption seemed unavoidable: n - f nodes with votes and nobody else look the same whether or not the block was available. The gate also removed a known issue,
the second certificate of a malicious producer that skipped its reservation. The producer cannot trust an aggregator's word, so with a short certificate it asks the witnesses again itself.

That gate alone was wrong. A review with real processes got two available blocks at one height from honest nodes: restarted signers used the exemption, and relays joined their votes to the result.
So relays now have a gate of their own, and the producer again disperses nothing without links to a witness quorum.

| Evidence that a relay could take | Fault |
|---|---|
| r - g relay votes | Votes have no second round. The model finds the violation (`NoRelayGate`) |
| Its own witness round | Every relay aggregates, so that is 64 times 430 requests per block |
| The producer's announcement, and its own round after 1 to 2 s without one (chosen) | 64 more packets per block with a third down. Blocks in flight when the third fails wait two more round trips |

The same review then read the first block by its height, after a second one had the receipt. So the exemption now covers only certificates in a log, and an aggregator logs one only after its witnesses.
In exchange, a certificate that a malicious aggregator has not logged is recreated only beside two thirds of the relays or one more storage node, and a receipt with a third down takes 4 round trips again.

A malicious aggregator can still publish such a certificate, and a malicious relay can join it, which reservations prevented. Closing that needs a round trip before every dispersal, or a light node that refuses a certificate with fewer than 2f + 1 signers.

Making aggregators wait for 2f + 1 votes would need a timer for the case that they never come. They ask for witnesses at n - f votes instead, and take the larger certificate if it comes first.

## What delivery records did

They told an old disk that a receipt had been sent, so that a new submission of the same bytes did not join its block. With the key in the header, a new key always makes a new block.
A submission without a key still joins an unsent receipt. For that, its receipt first raises the allocation's revision, which a backup lacks. At first only late receipts did,
and a backup made while the block was in flight then gave its receipt to a new submission. Blocks with a key do not pay that round trip, so after a restart only their key joins them.

Treating the reservation files of earlier releases as read-only was another mistake. A server with an empty disk counted as current without them, so a key could get a second receipt after the upgrade.
A starting server copies them again.

## Links

`transport` counted links, refusals and quorums to decide which of two processes keeps a server. It now has one bit, set by `term`. The first idea, that a process without a term always yields,
does not converge: the earlier holder of each link redials after 100 ms and the other backs off, so a split persists. Random turns of 4 s do.

## The model

`internal/server/term/model_test.go` explores 3 storage nodes and 3 relays. Its first version had 20.6 million states for one election and took 169 s. Applying a complete quorum at once and
stopping once the header is kept left 1.7 million, in 6 s. It finds a violation for each of six quorum sizes lowered by one and for each of five rules removed. Two elections have 39 million states
without a disk loss, and too many with one, so those are sampled. Uniform random runs missed the violation of "ignore the earlier allocation" until the second candidate started at a random step.
The model takes a catch-up as one step, and has no lying server.

The producer's tests used to run against a fake of the servers' handlers. They now run against real storage nodes and relays in simulated time. That found one bug at once: a late receipt
that waited 80 s for its fifth storage node counted the other four's renewals from the start of the wait.

## Measurements

With 200 storage nodes, 64 relays and blocks of 8 MiB:

| | Before | After | Target |
|---|---|---|---|
| Round trips until a receipt | 8 | 3.1 | 3 |
| ... with a third of each role down, in simulated time | not measured | 4 | 5 |
| Round trips until a verdict, with the wallet's link | 4.25 | 3.3 to 3.4 | 3 |
| Packets that the producer sends per block, on one-core machines | 1,592 | 362 | 800 |
| ... with a third of the storage nodes down | 2,400 to 2,900 | 650 to 780 | 1,200 |
| Last receipt of five blocks at once, with a third of the storage nodes down | 21.5 s | 3.2 s | 6 s |

The round trips were measured on a small roster. The first column of the packet rows comes from a run that already had the faster dispersal, so the difference is mostly that of terms.
The 21.5 s come from the released version on 1,000 machines and the 3.2 s from 200, so they include the dispersal's gains. In that burst the producer's machine waits 67% of the time, and the relays are the limit.
The kernel's count on one loaded machine, with acknowledgments, is 523 packets per block, 1,113 with a third down, and 1,359 in a burst with a third down.
All of these figures precede the gate on relays, with which the 1,113 became 1,217.

With a third down, about 430 of the producer's messages are requests to witness, because a mixed quorum needs two rounds to nearly every running server. That part still grows with the roster.
Those rounds run beside the dispersal whenever the previous certificate was short, which saves a round trip.

A start after 5,400 blocks with keys takes 0.7 to 1.0 s, on the producer's own disk or on an empty one.

An idle producer sends about 54 packets per second and receives as many, nearly all of them keepalives, and an idle relay 48 to other servers. At 0.06 ms per packet that is under 1% of a core,
so keepalives and redials were left as they are.

## The rules in full

[Durability](../docs/durability.md) has the argument. These are the rules as they were built, at 4dfd9f83.

- A server that has promised a term casts a first vote for a header of an earlier term, witnesses it, or takes it from the producer, only if the allocation admits it.
  It still verifies, rejects, serves and recovers any header.
- A storage node promises, votes and witnesses only while it is current. Until then it reports no header as absent. It signs no second header at the heights that it fetched.
- A certificate is published, and a receipt is sent, only when a witness quorum has the header. Storage nodes store a block before they vote, so a certificate with 2f + 1 signers
  needs no further request. With fewer, the producer asks every server during the dispersal, and announces the result to the aggregators, which otherwise ask themselves.
  A server has one such request in flight, and the next one carries every header that waits. For a receipt the header must be on their disks.
- A relay does not rely on the aggregator, which may be malicious. It joins its votes to a certificate with fewer signers only once the producer has announced the witness quorum,
  or, after 1 to 2 s, it has asked the witnesses itself. The producer disperses no block while it has no links to a witness quorum.
- A receipt for a retry, or more than 10 s after the block was signed, also waits until two thirds of the storage nodes have its shards and have restarted its retention.
  It is not sent if another header is certified at its height. Each blob counts as a receipt of its own, and those that wait together share one check.

A quorum in one round has 32 million states in the model, which `-full-model` visits.
