# Attacks on eight-circuit sampling

## Problem

The adversary changed relay traffic only for single blocks, and could forge only the storage certificate. Nothing tested
a third of the relays obstructing for minutes, sampling with both certificates forged, a pruned block, or the largest
fraud proof.

All figures are single runs on 8 shared cores at a load average of 17 to 130. They include queueing for a core, and
several failures below cannot be separated from it.

## Choices in the adversary

| Question | Options | Choice |
|---|---|---|
| Forging the relay certificate | The producer collects votes; colluders send votes to all relays | The second. Honest code aggregates them, so a colluding minority also adds to honest votes |
| A lasting attack | A block's behavior with a duration; a group's behavior | The second. The real producer runs, and every block is honest and under the latency limits |
| "Almost enough to rebuild" | A fixed share of circuits; a share derived from a simulated repair of random cells | The second, so that flags can resize the scenario. The real decoder fails at 90% and succeeds at 125% |
| Refusing a circuit | Omitting its reply; sealing zeros | Zeros. A middle drops a frame that omits most replies, which would disarm the attack |
| When exits serve | On the producer's notice; after the header | After the header. An entry accepts only 16 replies per circuit before their headers |

## Both certificates forged

550 light nodes, 256 KiB, 12 relays unless stated.

| Exits answer | Deceived |
|---|---|
| The first renewed circuits, when a node's eight spans all started at a height set by its join | 22 |
| The same, after spans were made to depend on the class alone | 0 |
| Random renewed circuits, 90% of a rebuild | 0 |
| Random circuits, 125% of a rebuild, a third of the storage nodes honest | 0: the block was rebuilt in 23 s |
| The first circuits, one block after 90% of the nodes joined | 28 |
| Every circuit of one path, retries included (21 relays) | 6 |

The last two rows exceed P2's 0.1%. The last is a conflict of goals: to get past bad relays, a node sends its retries
through relays that have worked, and that links its circuits. Sampling alone therefore holds against exits that choose
among existing renewed circuits, or withhold a fixed set, but not against exits that choose among retries.

## A third of the relays drop samples

The first run of `relays-drop-samples` had its slowest verdict after 30.6 s. The sampler's simulation, with 200 seeds,
21 relays, and faulty relays that claim to be busy, separated the causes. Each row adds one change. Times are each
node's slowest verdict.

| Change | Median | p90 | Worst | Last late block, p90 |
|---|---|---|---|---|
| None | 11.5 s | 19.5 s | 48 s | 48 s |
| Only three busy answers in a row slow the polls | 8 s | 13 s | 36 s | 44 s |
| Another relay is polled at once after a busy answer | 5 s | 10.5 s | 29 s | 44 s |
| A failure closes the renewals that have not started | 5 s | 9.5 s | 29 s | 8 s |
| From the second failure, tested exits rank above unused ones | 5 s | 8 s | 29 s | 8 s |
| Later backoff, two busy answers, relays known as busy are skipped, working relays outlive their circuits | 5 s | 9 s | 12 s | 8 s |

With all of them the devnet's slowest verdict was 11.5 s, and latency was normal from the sixth block after the first
attacked one. At 64 relays, 2 of 200 simulated nodes still needed 22 and 32 s.

The sampler then kept exits distinct, dropped the immediate poll, counted late answers as load, and separated retries
from subscriptions. The slowest verdict rose to 33 and 47 s; without the rule on late answers it was 23 s. With corrupted
samples it rose from 5.5 s to 39 s, and some verdicts were still missing at the end. That version misses the 20 s target.

Relays that drop a quarter of their circuits also carry working ones, so a node cannot learn to avoid them and any
renewal may cost a timeout. The scenario first required a return to a p99 of 2 s too. It now checks only the 20 s
deadline: verdicts took 49 s or never came before the changes above, and at most 15.7 s with all of them.

## False hints and statuses

- A node believed only a third of the relays that hints reported down, but a request through any of the others lacked
  an incarnation and was refused at once, which emptied the retry budget. `selective-disclosure` had a p99 of 23.5 s.
  Leaving such an entry once was not enough (24.7 s), because the node came back. Staying only if all connections
  agree gave 1.0 s.
- With 6 relays, both standbys of an honest entry may collude. Their reports made a node spend 96 circuits in 3 s.
- A majority of a node's connections could make it abandon heights by reporting them pruned. It now takes all of them.

## Large fraud proofs

Hiding 64 rows and their roots forces a proof of 1,097,862 bytes, which takes 2.1 ms to verify. The last of 500 nodes
rejected the block after 3.1 s, and after 5.2 s with silent entries. Ordinary proofs at the highest admitted rate took
2.3 s at a load of 17 and 10.5 s at 87. Large ones at that rate failed P3 at a load of 80, with medians of 13 to 36 s,
and 19 nodes never rejected. One likely cause was that shared proofs counted toward the queue size that disconnects a
node. The run was not repeated after that fix. Such a producer needs 2.9 Mbit/s of every node's downlink.

## Many forged blocks in a row

In `withhold-all-collude`, exits held 30 to 48 circuits per node, because they serve a replaced circuit to the end of
its span. With 150 and 600 nodes the scenario passed. With its 2,000, almost no node got the honest block after 25
withheld ones, in every run, also after retries stopped replacing subscriptions. Moving the colluding exits' replies to
the honest priority did not help. The machine was saturated each time, so the cause is not established.
