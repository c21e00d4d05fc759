# Standby producers, and the producer across epochs

## Problem

One key signed everything. A second process with that key took over only after 16 s, because servers hold one link per key, and it reported itself as not ready.
A header or a claim with term 2^64 - 1 left no successor. With epochs, the producer also has to change rosters, and possibly its key, without giving an idempotency key a second block.

## Deciding that the incumbent has failed

Terms already made any election safe. What was missing is when to hold one: a single promise of a later term ends the incumbent's.

| Option | Fault |
|---|---|
| Heartbeats or a lease from the incumbent to every server | 392 packets per heartbeat, against a budget of 800 per block |
| The standby pings the incumbent | A partition between the two deposes a healthy producer, and one between the incumbent and the servers goes unnoticed |
| Servers refuse a claim while they reach the incumbent | The minority that does not reach it still promises, and that ends the term. It does not stop a leaked key either, which can send an allocation |
| The standby counts the servers that reach the incumbent | A standby that is cut from a third cannot count them. With one more server cut from the incumbent, the two depose each other in turn |
| The incumbent tests its own quorum and disk, and n - f storage nodes must find nobody active (chosen) | 12 pings per second from the incumbent, and 6 to it per standby |

The answer to a ping is an error frame, because replies have low priority and would wait behind a burst's rows.
The incumbent samples only the witness quorum that answered last. Sampling all linked servers would ping everybody every second while a silent third has not timed out.

A test that restarts every server deposed the incumbent in a rare run: its pings were in a backoff of 2 s when the links returned. They now wait for the link instead.

The second model has three rules beside the quorum, and each is needed: read the term before the pings, claim the term after the surveyed one, and answer as active from the claim on.

Takeover in simulated time, with 6 storage nodes and 6 relays. These are single runs of the first version, which started the full survey only after the sample had timed out:

| Fault | No delay | The standby's round trip is 240 ms |
|---|---|---|
| Crash | 1.9 s | 3.3 s |
| Pause, partial partition, unwritable disk | 4.5 s and more | Up to 8.6 s, and 9.7 s in 20 repetitions |

Starting the survey on time brought the worst of 40 repetitions to 9.0 s. That case is an incumbent that is cut from half of the servers: it must first notice that itself.
On a devnet with 12 storage nodes, the worst block's p99 is 2.1 s for a kill and 3.9 s for a pause or a partition, and 4.1 s with 31 storage nodes and two standbys.

## Reaching the active producer

A standby could forward submissions. That helps no client whose only URL is dead, so op-batcher needs a proxy either way, and forwarding would need the tenants' tokens between producers.
A redirect loses the credentials. So a standby refuses at once and `/activez` names the active one. The Go client polls it while a request is outstanding, because a paused producer never answers.
Through HAProxy, a client that repeats `POST /put` got its reply 3.7 s after a kill and 6.1 s after a pause.

## The maximum term

Bounding a claim to the promised term plus one fails for a server that lags, which cannot tell a long gap from a forgery. A certificate per term would work, but needs signed promises.
The clock is a bound that every node has: no term above the Unix time in milliseconds. The same attack worked on an allocation's first height, which an election now ignores if it is far above every header.

## Crossing an epoch

| Option | Fault |
|---|---|
| A log, a packer and an API per epoch | Queued blobs and uploaded bodies must move between them at the boundary |
| One of each per process, where a new epoch is a new term (chosen) | A block needs its epoch in its file's name |

A producer with a new key is no member of the old epoch, but must know its keys.

| Option | Fault |
|---|---|
| Read the certified headers | A paused old producer can resume and certify a key until the epoch closes, 10 s after the next certificate |
| Wait for that close | It needs a block in the new epoch first, and stops submissions for 10 s at every transition |
| A whole election in the old epoch, with a final allocation | Every later failover must repeat it, and an uncertified header that it keeps has nobody to disperse it |
| A seal: the claim and the report of an election, without an allocation (chosen) | Votes that were cast before it get only 2 s to combine |

My first seal had one round, in which each report carried the claim. The model finds a lost header there: a server reports, loses its disk, and catches up from peers that are not sealed yet.
With the claim's own rounds first, all 1.2 million states are safe. That round made the seal race with the last receipt of the old epoch in a test, which showed that
a sealed server refused the producer's witness request for a certified header.

Term records had been signed for the network ID alone, which all epochs share, so a server could have replayed an old allocation in a new epoch. They now include the link hash.

At first every handover sealed all retained epochs again. `roster-change` showed the cost: blocks stopped for 7 s until half of a roster that had retired two epochs earlier came back.
A process now adopts each epoch once, and reads one that is sealed already from whichever servers answer within 3 s.

## A failover with 32 MiB in flight

On separate machines in three sites, with 50 storage nodes, 32 relays and 25,000 wallets, a pause in the middle of a raw block cost that block 13.0 s for the typical verdict and 15.3 s for the slowest 1%.
The standby accepted blocks after 6.3 s, but dispersed the retry of that block 2.9 s later: the loop of retries first looked for its certificate on every server, behind three newer blocks.

| Change | Gain |
|---|---|
| The retry that supplies an inherited block disperses it, unless the election saw a certificate | About 2.5 s there. With the next row, 9.4 to 6.6 s for the slowest 1% on one machine with 12 and 6 servers (one run each) |
| The 0.4 s per lower index does not count the incumbent | 0.4 s |
| The lookup of the latest heights runs during the survey | A round trip, and its grace period of 1 s if any server is silent (calculated) |
| An election does not try to read a block of blobs that provably has no certificate | Two lookups and two failed reads |

The 3 s of silence before a vacancy stay, because a shorter time turns pauses into failovers.

## The rules in full

[Durability](../docs/durability.md) has the argument. These are the rules as they were built, at 4dfd9f83.

### Standby producers

The argument holds whenever a producer claims a term. A standby claims one only when that deposes no producer that can work.

A producer is *active* during its election, and while it holds a term, a witness quorum answers it within 2 s, and its disk has accepted a write within 5 s.
A standby asks three storage nodes twice a second whether they reach another active producer, which they test with a request of 2 s. Unless two do, it asks all of them 1 s later, plus 0.4 s for each other standby with a lower index.
It claims a term only if n - f reach none. An active producer reaches n - f storage nodes too, so one of those contradicts the vacancy, and no server promises anything meanwhile.

Two standbys do not depose each other. Each storage node reads its promised term before its test, and the standby claims exactly the term after those. A standby is active from its claim on,
so a competitor either finds it active or claims the same term, which only one of them wins. A second model checks this in all 13,940 states of two standbys and every partition of the incumbent.

The new producer keeps the headers and keys of its predecessor, like any later term, and a retry supplies the bytes of an uncertified one. A deposed producer becomes a standby.
It completes the blocks that the new allocation admits, and refuses the waiting submissions of the others. A standby records the certified height, so its disk counts as old but not as empty.

### A change of epoch

Each epoch has terms of its own. A producer of the next epoch first wins a term there, and the others give the active one 4 s to do so. When the previous epoch has certified its last height, or nothing for 10 s, that producer *seals* it:
a witness quorum of the previous epoch promises a final term, which gets no allocation, and a start quorum reports its headers. These are the first two steps of an election, and the model checks them in all 1.2 million states.

A sealed server votes for and witnesses only certified headers. So the new producer keeps the keys of the reported headers that have a certificate, after 2 s for the votes in flight, and only then assigns a height.
A producer that stays does not wait for the seal once its own block at the last height has a witness quorum and none is pending: every later allocation admits that block, so no other key can get a height.

### Two processes with one key

A server links to one process with a producer's key at a time, and keeps the first while that answers within 2 s and holds a term with links to a witness quorum. A second process therefore gets no start quorum
and is not ready. It takes over within 16 s after the first one has stopped or stalled. Processes without a term take turns of 4 s at random, so one that cannot start does not lock out another.
A stalled process that resumes gets no certificate or receipt at a used height, because a witness quorum refuses its term. Its header may still spread through the other servers. It then competes for a new one, and its waiting submissions continue there.
