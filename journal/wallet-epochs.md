# Wallets across epochs

**Problem.** A wallet knew one roster, so any change of members needed a new release of every wallet. It must now follow links from its first
file, miss no block, and never accept a block of retired keys. The sampler has about 6,000 lines that index relays by their position in one roster.

## One sampler per epoch

| Option | Result |
|---|---|
| One sampler whose connections, circuits and failover are exchanged at the boundary | Rejected unbuilt. Circuits of both rosters must exist during the notice, so every table would need an epoch, in the packages that decide latency |
| **One sampler per epoch, with shared connections to the relays that stay** | Rejected at first, because 12 handshakes per wallet and transition seemed cheap. [Built later](#shared-connections) |
| One sampler per epoch, each with its own connections | Built first. The sampler gains an end height and about 100 lines. Package `follower` has the rest, and is a state machine like it |

A retired epoch keeps 3 connections, and not 12, for the hour in which the wallet has its cells.
One would do for uploads, but a node closes a silent connection only once another one answers.

## Shared connections

The wrong guess was to count handshakes and not descriptors. With 100,000 wallets and 128 relays a relay has 9,400 connections, and had 18,750 from the joins until 100 s after the boundary,
or 28,700 with a third down. Machines that allow 20,000 could not run a transition, and relays above 62% of their limit refused dials.

| Option | Result |
|---|---|
| Raise the limits while two epochs run | The descriptors and the memory double anyway |
| Join with 3 connections, and exchange the other 9 at the boundary | One of the two epochs lacks an honest connection with a probability of 1/27, and all wallets dial within one block |
| A session per epoch inside the light link (chosen) | No dial to a relay that stays, and 1 byte per message. Neither the sampler nor the relay's frontend changed. A relay that stays has at most about a sixth more connections, which is computed |

A session that is alone reads the socket on its caller's goroutine, so the steady state has no further goroutine. The first version had a `sync.Cond` and a table of epochs per
connection, and an idle end retained 2,682 bytes against the limit of 2,560. A channel that exists only while somebody waits, and a count of sessions, brought it below.

## How a link travels

Pushing the whole link (18 KB with 392 servers) on 12 connections would cost as much as 11 blocks. A bare notice "epoch N + 1 exists" cannot be
believed, because one relay could stop a wallet with it. So a link has a *summary* of about 400 bytes that the outgoing roster verifies. It goes on every connection, inside
the encrypted session, and ends the epoch at once. The body comes from a request without a handshake, which also works at a relay that has retired or changed its keys.
Someone on the path can block that request, but that only stalls the wallet, as blocking anything else would. The contract takes the same summary.

The first version downloaded up to 16 links and then verified them, which let one relay make a phone read 32 MiB. Each is now verified as it arrives.

## When a wallet joins

At a uniform time within three quarters of the notice, counted at the network's highest block rate. With 30 wallets and a notice of 96 heights, no 8 heights
see half of the dials (`TestNodesJoinTheNextEpochThroughoutItsNotice`). It joins as on a network without blocks, with full spans. Short first circuits, as in a normal join,
would all end at the same height and make every wallet renew all 8 classes together. `linkability-roster-change` tests one relay in each epoch.

**The first block of an epoch took 250 to 330 ms to leave the entries, against 33 to 71 ms for the block before** (12 storage nodes, 18 relays, 400 wallets, 64 KiB, three transitions).
The hops showed the cause: a new epoch's relays had head 0, so middles took every circuit for a distant renewal and held it until the first header. All wallets' circuits then reached the exits inside
that block, which at the reference load is 400,000 key agreements. Relays now count from the epoch's first height. The p99 of the three first blocks became 66, 50 and 60 ms, against 157, 90 and 59 ms for
the blocks before them. Holding them would have mixed all first circuits in one batch, but it made the transition's worst block depend on the number of wallets.

Forwarding them at once let a colluding entry and exit match them by their timing. Middles now forward them once per 12 block intervals, which is six batches in the default notice,
and the last one leaves at least 12 heights before the epoch. With 100,000 wallets and 128 relays a batch has about 8 circuits per middle and exit, as many as a batch of renewals.
That is computed: no guesser with two relays was run across a transition. The same change found that the first header of a linked epoch released no held circuit, because the limit counted from head 0.

## A transition at the large load

Two runs on machines in three sites had 32 MiB every 2 s, a lead of 36 heights, and replaced a quarter of the servers. The link was published during the first block, and the producer failed over at block 10.
No block was missed. The fault-free p99 was about 2.5 s, and the target is 5 s:

| p99 | 25,000 wallets, 32 relays | 50,000 wallets, 64 relays | Cause | Change |
|---|---|---|---|---|
| The blocks after the link | 8.1 s | 7.4 s | In the first run, wallet machines had no idle time for 12 s: 2,083 wallets on 8 cores each verified the link within an eighth of the notice | The download is spread over three eighths, and the summary's signatures are verified once |
| The joins, apart from the failover | 4.8 s | 5.5 s | The second run had the batches of first circuits, which all middles sent at one moment. Both of its peaks in that phase, at heights 21 and 30 to 32, coincide with them | Each middle has its own phase |
| The epoch's first block | 3.9 s | 4.3 s | The first run waited for the seal. In the second the block left after 60 ms, and its rows took 0.4 s longer than usual, probably on the new epoch's cold connections | |

Neither change in the last column has been measured at that size. `go test ./internal/sampler/follower -run - -bench FollowLink` takes about 18 ms on a busy machine with 200 storage nodes and 128 relays.
Its profile has 3 ms for each check of the signatures, and most of the rest for the new keys and the roster. The machine's noise hid the saved check in the wall time.

## The trust period

Nothing proves to a wallet that a roster has *not* retired, and a date in a link is worthless against whoever forges the link. The only sound rule is the time since the
wallet last knew its epoch to be the latest. It applies whether or not the wallet sees a link, because retired keys would rather hide one than forge one.
180 days is a guess at how long retired operators keep their keys safe, against how rarely people open a wallet. Networks without administrators are exempt, so no released wallet changes.

**Wrong guess.** "All 12 connections and no link" seemed to confirm an epoch. But once the honest relays of a retired roster are switched off, a wallet
fills its connections with the third that colludes, and they would renew its trust for ever. The connections must now be among its first 18 ranks, which
colluders achieve for 0.4% of the wallets. Among 16 that would be 0.08%, but a tenth of the relays being down would then stop 1.7% of the wallets from confirming, against 0.1%.

That rule exposed an older bug. A running wallet dials once per 20 s and retried a failed relay after a minute, so three dead preferred relays took all of its dials:

| Dead preferred relays, of 64 | 2 | 3 | 4 | 6 |
|---|---|---|---|---|
| Connections after 30 minutes, before | 12 | 11 | 10 | 8 |

It now tries the relays that failed within 5 minutes last, and has 12 again within 4 minutes with 5 of them dead.

## The contract

Each epoch's counts, heights and table addresses are in the code of the table that holds the sum of its keys, which a verification reads anyway. That replaced four
storage reads by one, so a commitment of 200 storage nodes and 64 relays fell from 346,000 to 343,000 gas although it now looks up its epoch.

## The scenario

The first `roster-change` drew its third of crashed storage nodes from the second epoch alone. With 6 storage nodes they were half of the first epoch's, and blocks stopped for 9 s:
the producer of the third epoch waited for a quorum of the first. The producer now needs only the outgoing epoch. A group's fraction also holds in every epoch now,
because P1 promises nothing about a block of which half of the holders are down.

One run of `linkability-roster-change` on a machine with a load average of 600 ended with 4 of 144,000 verdicts missing. Verdicts took over 10 s from block 18 on, 17 blocks before the boundary.
The same run showed that the guessers spread their trials over all heights from 1, which left a later epoch half of them.
