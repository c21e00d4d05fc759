# A wallet sends at a constant rate

## Problem

At commit 22014cf, 64 one-core relays collapsed under the reference load without any fault: the slowest 1% of verdicts took 60 s, against 5.2 s
with a block every 12 s. A relay handled 13,400 packets per block where about 4,000 are needed. Each wallet had an *overdue* timer. When it expired, the wallet
polled its entry and left watches with 2 to 11 standbys, which answered when they had delivered. So the later the relays were, the more they were asked.
`irregular-blocks` showed it without any overload: 2.5 writes per block against 1.2 with regular blocks, although every verdict took 0.2 s.

## Design

[The protocol](../docs/protocol.md#failover) has the rules. The reasons:

- **One poll every 4.5 s, to the next standby.** Eleven fit in the 52 s of a NAT. A period of 4 s would lock each wallet to one phase of the block interval.
  Small rosters keep the rate and not the 52 s, because a wallet with two standbys would otherwise find a hidden block only after 26 s.
- **A timer, not a delay after each block.** A poll that follows a verdict tells the standby when the wallet got it, and stops when blocks stop, which is the case to detect.
- **Four monitors.** With a third of the relays down, all four are down for 1.2% of the affected wallets, or 0.4% of all. One report must suffice: at most one of four is up for 11% of them.
- **A report makes the wallet poll the reporter too.** The answer brings the certificate that a partitioned entry lacks, and it starts the 400 ms, so a slow link or a late wallet is not held against the entry.
- **A concealed fraud is evidence.** Without it a silent entry is found only after the next honest block, in up to 7 s. `slow-fraud-proofs` and `hidden-root` allow 4 s.
- **Renewals in threes.** The entry's keepalive rides on them, so the entry gets one write per 48 s instead of four.

## What each rule gained

The first table is from the sampler's simulation with 64 relays, which runs the same script against both versions and has no noise.
`TestWritesPerBlockDoNotDependOnLateness` keeps it.

| Writes per 4 s block | 22014cf | Now |
|---|---|---|
| Regular blocks | 1.18 | 0.98 |
| 1 to 7 s apart | 2.53 | 0.98 |
| Every relay up to 16 s late | 3.00 | 0.98 |
| No block certified | 0.85 | 0.97 to 1.08 |

Of the 0.98, standbys get 0.89 and the entry 0.09, where it got 0.33. The devnet agrees: `irregular-blocks` has 0.95, and `scarce-relays` 1.01 while verdicts take 7 s.

| The first 2 minutes of a session | 22014cf | Now | Rule |
|---|---|---|---|
| Dials | 12 | 12 | P3 needs them |
| Circuits | 23 | 24 | 8 short ones, 8 up to the end of each span, and the normal renewals. The short ones are part of P5 |
| Spare keys still held by relays | 22 | 0 | None before 2 minutes |
| Writes | 53 | 36 | The query for ages rides on a keepalive |
| Offers of a wallet with 300 stored blocks | 300 | 0 | The incarnations are stored |

`short-sessions` still misses its 1.5: the relays' CPU time rose 1.96 and 2.04 times in two runs on a busy machine, against 2.7. A relay's profile is flat.
Each join still costs 21 circuits and 7 handshakes, and the unscheduled requests make relays write to each other about ten times as often.

Failovers, as the worst block's p99, in single runs on a busy machine together with the relays' new rules: `relay-pause` 2.5 s, `partition-thirds` 2.5 s,
`relays-slow` 2.6 s, `relays-stall-repeatedly` 2.5 s, `relays-bandwidth-throttled` 2.5 and 4.7 s. On 200 machines the first version carried the reference load
with 64 relays at 2.0 to 2.8 s, and 1.09 writes per block.

## What it costs

- An entry that is silent toward one wallet alone, and that no relay reports, is left after up to 7 s instead of 3.5 s. On an idle network it takes up to 55 s.
- With a third of the relays obstructing and none excluded, 2 of 96 simulated wallets met three bad entries in a row and needed over 24 s. Before, none did.
  Doubling the timeout at every third failed entry instead of every second brought that down from 9.
- A phone's radio sleeps only 18 to 70 s after the last block. The random part keeps 600,000 polls out of one interval of 4.5 s.

## What failed

- **Naming the entry again with any write.** A report causes a poll, the poll carried a new Monitor, and the standby reported again: 494 writes in 30 blocks from one liar.
- **Counting every standby that had once been late.** After a backlog of 40 s, eleven old answers outvoted four fresh reports. Old answers now only lengthen the timeout.
- **Restarting the timeout for each new circuit.** A throttled entry loses a circuit every second, and kept its wallets for 7.8 s in `relays-bandwidth-throttled`, whose limit is 6 s.
- **Renewals on the entry's keepalive.** Wallets that start together share its phase: `scarce-relays` had 13,000 renewals in 8 s where 4,000 were due. A random first phase
  did not help, because any common event resets it. A slow restart after a loss put all wallets on two of three phases. The phase is now a residue of the height.
- **Four monitors at once in a failover.** On 200 machines they were 2,400 messages per relay in its worst seconds.
- **Weights only among equals.** Eight replacement circuits use most of a wallet's spare keys, whatever their relays' weights, so slow relays got their full share.
  A slow relay now loses its key's preference by a draw: with a sixth of the relays at a quarter of the weight, 3.4% of the hops are slow.
- **Postponing standbys for a busy relay.** Three colluders could chain a busy dial, a busy subscription and a slow greeting beyond P3's 10 s. All such waits now share 8 s until four relays have answered.
- **Assuming one missed block per 400 ms of a join.** It made lateness create work again: in `join-rush` each join opened 14 to 20 circuits. Relays report the ages of their certificates, and standbys check the entry.

## The cost of a verdict

It misses its target of 1.5 ms: 1.83 ms against 1.72 for 22014cf, side by side on a busy machine, with
`--storage 6 --relays 21 --light 500 --block-size 1MiB --interval 2s --blocks 20 --profile`. The certificate is 75% of it, the header's signature 4% and all of `Advance` 4%.
The library's plain Miller loop takes 453 us, against 435 with freshly computed lines. Keeping the lines would save 140 us, but only when two blocks have the same signers.
[Library cryptography](library-cryptography.md) has the faster code that was removed, and why.

## The split

`Sampler` had 301 methods and 95 fields. It is now wiring for ten packages, and only `verdict` can change a status. The code grew from 5,622 to about 6,400 lines
although it was meant to shrink. Watches, the overdue timer, the yield after a total loss, the renewal credit and the revisions went, about 350 lines, and evidence, weights and
busy relays added as many. The rest is the boundaries: imports, constructors, accessors and their comments.

Each remaining special rule has a test that fails without it, and no scenario covers most of them. These could go if their guarantees may: the probe against an entry that feigns a slow link (45 lines),
the quota of fraud notices beside that of bytes (40), the extra queries for absent blocks (35), the skip that is confirmed by a poll or survives another process (80),
and the return to reused heights (65).
