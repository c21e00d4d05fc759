# Witness quorums and logged certificates

## Two receipts for one height

Commit af5d448 made a start wait for a majority of the relays, because that intersects the relays behind a *verdict*. A *receipt* needed
no relay, so 6 of 9 storage nodes could acknowledge a block, and 6 others, three of them restored, could start without it. The fix had
been checked against one input, and the sets had never been written down. [docs/durability.md](../docs/durability.md) now has the argument.

| Rule for a receipt | Rule for a start | Fault |
|---|---|---|
| Certificate | 2f + 1 storage nodes | After a power loss, a network with a third of storage gone never starts |
| Joint certificate | A majority of the relays | No receipt while the relays are down, and one old relay disk breaks it |
| Joint certificate, or 2f + 1 storage nodes | 2f + 1 storage nodes, or five sixths of the relays | Tolerates a third of both roles with old disks, but never restarts with a third of both down |
| Witness quorum | Witness quorum | Fails if all shared servers, a third of each role, have old disks |
| Witness quorum | 2f + 1 storage nodes, or n - f and 2g + 1 relays | With a third of both roles down, even a restart of the producer alone waits |
| Witness quorum (chosen) | The same, or a witness quorum in which more than a third of one role is current | Waits after a restart of everything with a third of both roles down |

With a third of each role down at the receipt, another third down at the start and the rest restored, the start cannot be told from a healthy one.
The fourth row was built first, and preferred to start. On 9 storage nodes and 9 relays as processes it gave two receipts for one height, so the start now waits.
A test over all subsets of 6 and 6 shows that no witness quorum waits unless some third of each role could hide a header.
The price of the rule for receipts is that 6 of 9 storage nodes with 5 of 9 relays give verdicts but no receipts. A receipt with 5 relays would make
a start need 8, and 5 current relays instead of 4.

Trusting a current server opened a gap that the counting does not show. A relay confirms a header, loses its disk, and becomes current before the
rest of the quorum has the header. It is then a trusted member of the quorum that lacks the header. The producer therefore repeats the requests of a mixed quorum until
a quorum has answered twice without a restart. That costs a receipt at least two more round trips to every server, and only while fewer than 2f + 1 storage nodes answer.
A lease on confirmations was rejected, because a repeated submission can join a certificate of any age.

One more path led to two receipts. A certified block without a receipt stays on the producer's disk, a producer with another disk reuses its height, and the first
disk returns. Witnesses stored both headers. A restored block now gets a receipt only if no server knows another header at its height.

A certificate has exactly a quorum of signers, so it never is a witness quorum by itself. The producer asks 8 non-signers first and all other
servers after 250 ms, so relays get no extra message while storage is healthy. This delays the receipt, not the verdict.

Writing the argument exposed a second gap. Catch-up took tips from a quorum, but older pages from six random peers. In a test where each of 11
old heights was on one peer, a node was ready with 27 of 32 headers. It now asks every peer before it takes a height as skipped.

## An unreadable available block

Ledgers commit a certificate up to 1 s after they publish it. At 680bb75, restarted signers voted again and recreated it. The stricter
start of af5d448 blocked those votes.

| Option | Fault |
|---|---|
| Commit certificates at once, in the background | Narrows the window and does not close it |
| Let a node repeat a recorded vote before catch-up | The surviving two thirds may include only half of the signers |
| Let a node vote for any stored block before catch-up | Two certificates for a height |
| Let readers accept an uncertified header | A read by height could return a block that lost its height |
| Log the certificate on f + 1 disks before publishing it (chosen) | A round trip and an fsync |

The log is a file of its own, because gossip and anti-entropy would pass a ledger record to relays before it is durable.

A malicious aggregator can withhold the certificate from the logs. Proving the logs to light nodes would take a second certificate, and a second
round of votes before every verdict. The shards and the header are durable without it, so servers that are catching up answer a lookup by hash instead.

On 9 storage nodes and 9 relays, every server was killed as soon as a light node said "available", and 6 random storage nodes were restarted.
Commit af5d448 served the block in 0 of 3 tries within 8 s. Now it is served in 7 of 7, after 0.2 to 0.4 s.

The cost of both changes, from alternating runs of `dasnet devnet --storage 60 --relays 9 --light 50 --block-size 1MiB --interval 1s --blocks 6` on 8 cores:

| | Before | After |
|---|---|---|
| Median verdict on loopback | 279, 272, 275 ms | 279, 300, 314 ms |
| Storage core-seconds per block | 1.78, 1.81, 1.83 | 1.82, 2.00, 2.02 |
| Median verdict with a 100 ms round trip between servers, one run | 454 ms | 582 ms |

## Testing an fsync

Linux's `/dev/null` accepts writes and fails `fsync`. A symbolic link to it in place of a shard file, the signing record or the certificate log
therefore stops a correct node and not one that omits the call, without a hook in the code. Passing it as a directory covers that fsync, but not which directories a caller passes.

## One round for a mixed quorum

With a third of 200 storage nodes down, the producer and four aggregators each asked every server twice per block. That was 690 requests and half of the producer's time in a burst,
and with a third of the relays down as well it needed every remaining relay twice.

| Option | Result |
|---|---|
| One round under a lease | It rests on clocks |
| Aggregators collect signed witness statements, and the producer verifies one signature | Its work would be constant. But a malicious aggregator would then decide the order of the two rounds, on which the argument rests, and every server signs twice more per block. Not built |
| Each reply carries the incarnations of all servers that have caught up from the replier | One round, but 328 numbers per reply, which must themselves survive restarts |
| **Each reply carries only the count of those catch-ups** | Chosen. One round suffices if no member's count or incarnation has changed since an answer from before the round. Otherwise the second round runs as before |

A restart thus pays for the second round, once, and not every block. The model has the rule: it is safe in 31,586,020 states, and a violation appears at once if catch-ups are not counted.
40,000 random runs did not find that violation, so the quick check is exhaustive instead, over the 137,078 states in which the election follows the quorum.

One round leaves a round trip of slack before the votes, which pays for two further changes. Each server has one request in flight, and the next carries every waiting header.
And aggregators take the producer's announcement, so their own early rounds are deleted. They would have gained nothing from the count, because a node aggregates too rarely to know its peers' counts.
Requests are not cancelled at the quorum any more: the slowest third of the relays would never have a known count, and each first appearance of one would cost a second round.

60 storage nodes and 48 relays, round trips of 100 ms, 256 KiB, one run each. The machine's load average was 230, so only counts are given:

| Per block | Before | After |
|---|---|---|
| A third of the storage nodes down: the producer's witness requests; its packets in and out | 181; 250 | 91; 181 |
| ... a storage node's witness requests | 26 | 6.6 |
| Five blocks at once: the producer's witness requests | 226 | 75 |
| A third of the relays down as well | 131 | 65 |
| Round trips until a receipt, in simulated time | 4 | 3, and 4 for the first block |

The count gives the halving, and the shared requests the step from 91 to 75. The producer still sends one request to each server and one announcement to each relay per block while a full third is down.
With a quarter of 48 storage nodes and 16 relays silent it sent none.

My first marker for a catch-up's request was the empty range from 1 to 0, which relays already use to poll the pruned height. The counts never stood still, and only the test of round trips noticed.
