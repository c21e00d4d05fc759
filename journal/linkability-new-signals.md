# P5 against the signals of constant-rate sampling, and a guesser for 50,000 light nodes

## Problem

The rules that keep lateness from creating work show relays new things. Wallets name their entry to four standbys, and send keepalives at a fixed phase, with their head.
Each renews at a phase of its own. Relays publish weights. Entries close the circuits of departed wallets. Uploads need one connection and no subscription.
A guesser that ignores these proves nothing about them. The guesser also ran out of memory with 50,000 light nodes and 61 blocks.

## What the guesser learned

| Signal | Use | Planted leak that a test requires it to find |
|---|---|---|
| The named entry | Suspect the nodes that named the entry which a colluding middle saw, and the one that did so at the time of a request. Also for uploads | Three nodes at one standby |
| Keepalives | Suspect the node whose polls best explain the time of a renewal. A stale head marks where a backlog starts | Renewals that leave with a poll |
| Closes | A third event that an entry and an exit can match, with a learned ratio for closes that only one end saw. Suspect the last nodes to leave. Compare the closes of two cells | Closes at each disconnection |
| Weights, reports | Steering entries give honest relays weight 1, and steering standbys answer each `Monitor` with `EntryDown` | |
| Uploads over one connection | No new rule: uploads were already attributed by connection, not by subscription | |

Each signal's gain, from the same logs with that signal removed. Success at naming the asker, in percent; the standard error for 7 relays is about 0.04 on all cells and 0.35 on catch-up.

| Logs without | `linkability`: one relay (chance 0.049) | 7 of 20 | ... joins | ... catch-up | `linkability-churn`: 7 of 20 | ... closed renewals |
|---|---|---|---|---|---|---|
| Nothing | 0.051 | 7.58 | 10.8 | 24.7 | 5.38 | 3.97 |
| Monitors | 0.049 | 7.13 | 9.9 | 21.3 | 4.94 | 3.89 |
| Closes | 0.048 | 7.51 | 10.8 | 25.0 | 5.17 | |
| Polls and heads | 0.049 | 7.63 | 10.9 | 25.0 | 5.33 | 3.86 |
| All of them | 0.049 | 7.08 | 9.9 | 21.1 | 4.74 | |

One relay gains nothing, because every new signal goes to a contact, and contacts are not exits. Naming the entry is the only one that costs coalitions' victims much:
catch-up went from 20.5% at 22014cf to 24.9%. False weights and reports took `hints` from 7.7% to 8.9%.

**Wrong guess.** 64 departed wallets leave about one circuit per middle and class, so I expected a colluding entry and exit to match closed renewals at f^2 (11%). They score 3.9%, as on other renewals,
because the middle pools the closes of all entries. `linkability` could not have shown either result: its entries lose 30 nodes each and never fill a batch. `linkability-churn` exists for that.

**The first runs did not count.** They preceded the per-wallet phase of renewals. The repetition found 3.8% on renewals instead of 3.6%, so the middle's batch hides that phase.
The table above, the steering runs and the run with 14 relays are from before that change.

**Uploaded cells vary.** One relay scored 1.05 and 1.08 times chance in the first runs of the two recovery scenarios, and 1.14 and 1.13 in the second, with a load average of 140 to 330 on 32 cores.
At 22014cf it was 1.04 and 1.03. The bound is 1.25. The runs do not tell whether the load or the later changes caused the rise, so repeat them on an idle machine.

## Memory

Every rotation of each coalition indexed its members' connections and polls again: 40 copies with 64 relays and 120 with 192. Two maps held every seed, at about 90 bytes each.
Rosters over 20 relays now use coalitions that follow each other, and one sorted array holds the seeds at 16 bytes each. A trial no longer allocates a counter per cell. A local devnet stops its light nodes before the guessers start.
The changes were measured only together.

| 50,000 light nodes | Before | After |
|---|---|---|
| Synthetic, 192 relays, 11 standbys, 8 blocks (`BenchmarkAnalyzeReferenceLoad`, which also holds the logs) | 18.0 GB, 761 CPU seconds | 4.4 GB, 552 |
| The logs of a `linkability` run (61 blocks, 20 relays, before keepalives had a fixed phase), each node copied 25 times | not run | 10.0 GB, 2,356 CPU seconds |

The second is the worst roster, since its coalitions still overlap. Neither is a run of 50,000 real light nodes.
