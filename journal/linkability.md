# Measuring P5, and the leaks that it found

## Problem

P5 is a claim about every guesser, and a weak guesser passes any protocol. The measurement therefore needs a guesser that is
known to find leaks. `internal/devnet/adversary/linkability` has synthetic protocols with planted leaks, and its tests require the
guesser to find each, and to stay at chance without them.

## Decisions about the measurement

- **Every relay records, and coalitions are formed afterwards.** One run gives every coalition size and the control. The price is
  that the relays are passive: a relay that delays or drops would be part of every coalition's run.
- **The guesser's rules are calibrated.** A fixed rule such as "suspect the client that just left" is worse than chance under
  churn, and would cancel a real leak in the total. The scorer picks the best rule per kind of evidence on one half of the seeds and
  scores it on the other.
- **Chance is a guesser too**, scored on the same trials. A relay is never its client's exit, which alone gives relays/(relays-1) times 1/N.
- **Pairs have distinct shards.** Two cells of one shard never share an asker, so the rules alone would score 50% + 1/64.
- **The recorder opens each layer a second time.** With P-256 it shared each key agreement with the relay through a memoizing private key.

## Leaks to one relay

Success as a multiple of chance, from single runs on 8 heavily shared cores. Stalls from that load caused most of the failovers,
which made these runs harder than a quiet one. Rows 2 to 5 use 12 relays, 160 light nodes and 25 blocks,
so row 1 is not directly comparable with them.

| Protocol | All cells | Cells that the relay served | What the guesser used |
|---|---|---|---|
| Avoid the last relays/6 entries, on the first two attempts (12 relays, 600 nodes) | 1.96 | 8.8 | Relays that a node dialed but did not adopt became its exits moments later |
| Avoid every dialed relay, up to half of the roster; keep the entry across restarts | 1.13 | 1.83 | A node with a stalled entry dials the relay at which its delayed circuits are arriving |
| Also avoid the next relays/6 entries | 1.09 | 1.96 | When hints left too few relays, the entry just left was reused first |
| Reuse old contacts first and fresh ones last (4 runs) | 0.97 to 1.08 | 1.04 to 1.82 | After a restart, entries with half of their links reported the rest as down |
| A starting relay waits up to 2 s for all links (3 runs) | 0.99 to 1.05 | 0.97 to 1.19 | Two nodes that dialed 8 of 12 relays in 6 s |
| All of these: 20 relays, 2,000 nodes | 1.05 | 1.55 | Nodes that changed entry again while all 1,900 reconnected |
| The same on a later commit, with colluding storage nodes: **fails P5** | 1.19 | 3.4 | During that reconnection, nodes dialed two more relays, or a dozen, just as their circuits arrived at those relays |

The section on mass reconnections continues from the last row.

The third row was a wrong guess by itself: it removed one leak and opened another, and helped only with the fourth.

One run with 2,000 nodes at a 1.5 s interval ran out of CPU. Its nodes dialed 79,168 times, and the figures were 2.8 and 21.
No order of exits helps once a node has shown its address to every relay. Restricting entries to a fixed half of the roster would, at
the cost of failover; it was not built.

In that run, with one recovery batch per second, an entry named the uploader of an uploaded cell at 25 x chance: each batch
holds the cells of the few nodes that had reconnected in that second. Exits now hold later batches until they are large, or for 4 s.
The last two runs give 1.7 and 2.5 x, but they also have a square four times as large and more CPU, so the gain of the change alone is unknown.

## Mass reconnections

20 relays and 2,000 nodes, single runs on cores that other jobs used to a varying degree. Each row after the second adds to the one before.

| Protocol | All cells | Cells that the relay served | Check |
|---|---|---|---|
| Less eager entry failover alone | 1.12 | 1.7 | fails |
| Do not dial a relay for 2 s after sending it a circuit (reverted) | 1.30 | 5.5 | fails |
| Do not dial it until 2 s after the confirmation; avoid the next third of the entries, not a sixth | 1.10 | 2.2 | passes narrowly |
| The same on a starved machine, where verdicts stalled | 1.75 | 11.8 | fails |
| At most half of the roster dialed at once; surplus dials closed 2 to 3 s after the adoption | 0.99 | 1.03 | passes |
| The same with colluding storage nodes | 1.03 | 1.10 | passes |

The second row was a wrong guess. In the logs, a node's circuits and its next wave of dials reach the relays together, seconds after it
connected: in an overloaded swarm the step that seals 35 circuits probably outlasts both the audit's timeout and the 2 s. A confirmation needs no clock.
After that, most correct guesses came from the disconnections that an adoption caused at the instant at which it sent the circuits.
The two changes of the fifth row were measured only together, and not on a starved machine.

From the third row on, except the fourth, the interval is 4 s instead of 3 s. The reconnection falls in a fixed gap without blocks, which did not change.

Uploaded cells gave 11 and 13 x chance in the last two runs, against 1.6 to 3.2 x in earlier ones. [uploads.md](uploads.md) has the fix.

## Moves

Until relays logged moves, the guesser knew only a circuit's first entry. It now also uses:

- the ticket, which names the circuit to a later entry and the middle;
- the middle and the last height of a move, which a later entry can match with an exit's circuits;
- for one relay, which shards an arriving node rebuilt, and that a node which moved has no circuit through it.

A circuit cannot move to its own exit. In a synthetic run (12 relays, 120 nodes, each changing entry once), one relay names the asker
of the cells that it served at these multiples of chance:

| Protocol | Success |
|---|---|
| Rebuild only the circuits whose exit is the new entry | 6.8 |
| Rebuild all circuits | 0.91 |
| Keep the next entry off every path, and move all circuits | 1.03 |

The product does the third, and the second if the new entry is on a path anyway. One `linkability` run on 4 cores then gave one relay
0.96 x chance (at most 1.02 x), 1.06 x (at most 1.12 x) on the cells that it served, and 50.4% on pairs. Coalitions of 2, 4 and 7 of
20 relays named 0.79%, 4.0% and 13.1% of the askers, against 0.78%, 4.0% and 12.5% in a run without moves.

## Two choices of what the check enforces

Both were made after seeing failures, and both figures stay in the report.

- The check first also bounded the cells that the relay served. That is stricter than the promise, which is about the cells of a
  block, and a few nodes in a dial storm break it. It is now published without a bound.
- The check first used 387,000 pairs, and 50.36% (12 relays) failed as significant. With fewer than 33 relays some of a node's circuits must
  share an exit, so enough trials always detect an excess. The check now uses 20,000 pairs, which exclude 52%, and a second row has the precise figure.

An independent review kept both choices.

- **Pairs.** The requirement is no significant advantage "with enough trials to exclude 52%". 20,000 trials do that with a bound of 0.6
  points, and would flag 51.2% as significant, so the check is as strict as required. It is not evidence of no advantage: every run with
  387,000 pairs shows 50.2% to 50.4%. A reading that demands no measurable advantage at any number of trials is not met with 20 relays.
- **Served cells.** The requirement is about "a cell" of a block, and the enforced row draws cells uniformly, served ones included. It
  still detects this leak: it failed at 1.7, 3.4 and 5.5 x chance on served cells. But it passed once at 2.2 x, and a real relay would
  choose to guess only on cells that it served. The last two runs exclude 1.25 x chance there too, but 1.10 is a significant advantage, so
  restoring the bound would fail. The manual states that figure.

## Toward f^3

An exit used to send one status per circuit, which the middle forwarded with the exit's timing. That told an entry which exit a
renewal used, and let an active exit mark single circuits unnoticed. Statuses now cover a batch, and the middle confirms renewals itself.
In `experiments/circuits` (20 relays, 500 nodes), that change alone gave for renewed circuits:

| Colluding | Before | After | Whole path |
|---|---|---|---|
| 2 | 0.53% | 0.45% | 0 |
| 4 | 1.53% | 1.20% | 0.35% |
| 7 | 4.88% | 4.25% | 3.07% |

The rest is chance (0.2%) and the size of a middle's batch, nodes/relays, which adds about f x relays/nodes: by that formula 0.04% at the reference load.
The devnet with 2,000 nodes (`linkability-steady`) agrees: 0.15%, 0.55% and 3.32%.

Circuits built off schedule are a miss. With 7 of 20 relays the devnet gives 19% for joins and retries and 27% for catch-up, above the
11% of circuits with a colluding entry and exit, because each rebuild through another entry is another draw for the same seed.
Not built: holding joins at the middle for seconds, which breaks the catch-up and failover targets; a short first span with its own seed,
which doubles the cost of a join; and returning to the same entry after a total outage.

## Eight circuits and standing connections

The sections above describe the protocol of 680bb75. All figures below are single runs of `linkability` (20 relays, 2,000 nodes) unless
stated, on 8 cores at load averages of 5 to 80. Two runs of nearly the same code gave 0.78% and 0.85% for two relays, so smaller differences mean nothing.

### Changes to the measurement

- The guesser gained a learned delay distribution for each action that a standby sees, the height at which a node joined, the closure of
  circuits under shared seeds, and the paths of spare keys. It lost moves and statuses. Dials, join heights, seeds and keys each have a planted leak.
- An exit links the four cells of a circuit, so "no significant advantage" cannot hold on all pairs. That test now applies to 16,000 pairs of two
  classes, which is what it covered before. All pairs must exclude 52%, now with 387,000 trials.
- Chance still counts a relay's own connections. A relay now sees 40% of the nodes, which raises chance from 1.05/N to 1.09/N.

### Leaks to one relay

| Leak | Evidence | Fix |
|---|---|---|
| Renewals could end at a standby, which knows the height at which the node joined, and thus where its first renewal starts | Found by reading, and confirmed only in the synthetic test. Calculated: 1.35 x chance while spans depended on the join | No exit is a contact |
| After an outage, nodes used relays that were not their preferred ones, forgot them at a restart, and chose them as exits of their catch-up | 16 relays, 150 nodes: 2.07 x chance on catch-up and 1.33 x on served cells | Store those contacts: 1.03 x and 1.01 x |

### Coalitions

| Protocol | 2 of 20 | 4 of 20 | 7 of 20 |
|---|---|---|---|
| 680bb75, with its guesser | 0.77% | 3.8% | 12.3% |
| Every unscheduled circuit lasts 8 to 11 heights | 0.65% | 2.9% | 9.8% |
| Only a joining node's do, which avoids a second wave of circuits after a failover; middles mix for 2 s (two runs) | 0.78%, 0.85% | 3.2%, 3.6% | 10.8%, 11.3% |
| Also those of a node that lost all its connections | 0.68% | 3.1% | 11.0% |
| Also spare keys | 0.70% | 3.1% | 11.0% |

The third row rested on a wrong guess, that the circuits of a failover hide each other. An entry and an exit both see the middle and the
heights, and the last height gives the class. Only nodes/relays^2 circuits agree in all of these: 5 here and 12 at the reference load.

**Joins and catch-up did not move toward f^3.** With 7 relays they score 12% and 22%, against 21% for catch-up before. Only the share of such
cells fell, because a join's circuits are shorter. Standbys cost something: in the second row, rules that need no colluding entry gave 7% of the
correct guesses, and 22% of those on catch-up. Most used a poll that followed the circuits by a fixed 800 ms, which is now random.

Not built: deriving the middle from the entry and the class. All clients of an entry would share a batch, but an exit would learn the entry,
and could answer all circuits of one entry's clients, which breaks P2.

Steering gives 7 relays 7.7% by false hints, 14.4% with delays too, and 29.5% with dropped replies; observing gives 5.6%. A first attacker reported all honest relays down, which made nodes leave its entries, and scored 2.2%.
It now reports only as many as a node believes.

### Number of circuits

Builds with another `onion.ClassCount`. The linkability columns use the third protocol above. The last is `first-circuits-all-collude`,
which is too small to separate the calculated 0.25% from 0.0001%.

| Circuits | One relay, x chance | One relay, pairs | 2 of 20 | 4 of 20 | 7 of 20 | 7 of 20, pairs | Deceived |
|---|---|---|---|---|---|---|---|
| 4 | 0.98 | **52.1%, fails** | 0.74% | 2.9% | 10.1% | 61.4% | 0 of 550 |
| 8 | 0.99 | 51.1% | 0.85% | 3.6% | 11.3% | 57.7% | 0 of 550 |
| 32 | 1.03 | 50.6% | 0.70% | 3.0% | 10.2% | 56.6% | 0 of 550 |

The asker figures show no trend, as expected: they are probabilities per circuit. Pairs rule out four circuits.

### Runs that failed the check

- **Uploader.** Four runs scored 1.31, 1.46, 1.47 and 5.3 x chance. Where the logs were examined, uploads were still arriving when the exits' 10 s ended,
  because reconnecting was limited by CPU. It now takes eight handshakes per node instead of one. The other runs scored 0.94 to 1.13.
- **Pairs of uploaded cells.** Two runs scored 51.8% and did not exclude 52%. In the one examined, storage nodes had read only 4 exits,
  which left 1,337 distinct pairs of one owner; the check treats its 63,540 draws as independent. Over all exits, 5.05% of a node's pairs shared an
  exit, against 5% for independent draws. The check was left as it is. It should count the cells that storage nodes could have read.

## What rounds gain

Success at naming the asker, as documented at commit af5d448 and in single runs with rounds.

| Cells | 2 of 20 relays | 4 of 20 | 7 of 20 |
|---|---|---|---|
| Joins, failovers and retries in `linkability` | 0.74% to 0.65% | 3.5% to 3.0% | 12.5% to 11.1% |
| Catch-up | 1.9% to 1.6% | 7.0% to 6.4% | 21.8% to 20.5% |
| All cells of `linkability-steady` | 0.38% to 0.33% | 1.6% to 1.2% | 5.6% to 4.5% |

Joins and failovers gain about an eighth. An earlier run with rounds gave 10.9%, 19.8% and 3.9% in the last column.
With 7 joins per second, a batch rarely holds two circuits with one entry, middle and range of heights, so they stay near f^2.
