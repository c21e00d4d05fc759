# The adversary

## Problem

The promises must be tested against malicious servers that speak the real protocol, without attack switches in honest
packages and without a second copy of them. A weak adversary passes every check, so its strength needs evidence too.

## Options

Only the last was built; the others were rejected by argument.

| Option | Why not, or why |
|---|---|
| Hooks in honest code | Ships the attacks in every server |
| Separate malicious implementations | Honest blocks pass through colluding servers too, so each would be a whole second relay or storage node |
| A producer that holds the colluders' keys | Gives certificates, but no relay that steers or lies |
| The honest server behind a wrapped mesh and wrapped client connections | Chosen |

Three decisions keep the wrappers small:

- Every colluder derives a block's bytes, defect and withheld set from the timeline. The producer sends one private
  request per attacked header, which also collects the storage nodes' votes.
- A colluder must not help with an attacked block. Its mesh drops every server message that contains the header's hash
  or signature, so it needs no knowledge of dispersal, voting or recovery formats.
- An honest exit serves only blocks that it verified. The colluding exit is therefore a second consumer of the same
  circuit requests, not a change to the first. It opens every request a second time: 14% of a colluding relay's CPU in
  `withhold-all-collude`.

The proven cells of a minimally withheld 8 MiB block take 46 MB, so they go to two honest servers of each role, not to
all 264. That is also the harder case for repair and for fraud proof gossip.

## What the attacks found

Small networks: 6 storage nodes, 6 to 9 relays, 60 to 200 light nodes.

| Attack | Result | Cause | After the fix |
|---|---|---|---|
| A valid row that breaks only columns | No fraud proof once all rows had arrived | The column check kept the surplus cells that it should have recomputed | Rejected |
| An entry delivers two earlier blocks 4 s and 8 s late while it hides a fraud proof | Last rejection after 13.4 s (P3) | Every verdict postponed the audit of the entry | 5.2 s, with an audit every 4 s |
| Ten more mis-encoded blocks just after a hidden one | 14 of 60 nodes had not rejected it when the run ended (P3) | A beacon named only the last 8 fraud proofs | 6.0 s, with 128 claims; a full beacon fails the audit |
| False hints with 7 relays | 12 of 120 nodes missed the last three honest blocks | 3 hints left 3 exits where 4 are required | None missed; hints are capped by the spare exits |
| An entry drops the samples of one height | Its clients kept retrying through it | A newer available block cleared the starvation timer | Nodes change entry; 6 of 57 still lacked the block after a minute with 4 of 9 relays dropping |
| Every disk wiped, then a new block | The producer signed a second header for height 1 | It read the network's height before light nodes had offered their headers | It polls until its first certificate |
| A flood of headers (12 storage nodes, 2,000 light nodes) | About 250 nodes missed each later honest block; 89 KB down per node and block | Entries announced every admitted header, and again in every greeting | None missed, p99 0.72 s, 42 KB, with a quota on uncertified announcements. Measured together with a change that removed needless entry changes |
| A huge certified height is a new node's first header (simulated) | The node ignored every real block | Its head and first height never decreased | Available within 19 s: the head is provisional until a block is available |

A completely silent entry, the obvious reading of "silent", is the weakest one: missing heartbeats expose it. Both
violations of P3 came from entries that looked healthy.

## Wrong guesses

- I expected light nodes' cells to rebuild a selectively disclosed block. Storage nodes collected 0 cells: a cell is
  uploaded through its shard's circuit, so it returns to the colluding exit that served it. Using another shard's circuit
  would link two cells of one node, and a new circuit per call would let an entry steer with false calls. It is unfixed.
  No promise depends on it while fewer than half of the relays collude, because nobody reports such a block available.
- The first `victim` attack filtered only at colluding entries. The control with 5 of 6 relays colluding deceived 10 of
  80 nodes instead of 1, through the honest entry. Colluding middles now filter too.
- I first required every node to obtain a block whose samples its own entry drops. P4 allows "unknown" there, so the
  scenario now requires that only of the honest blocks in between. A review kept this: the requirement on steering is that nobody says
  "available" for a block that honest nodes cannot rebuild, and that is still checked. It does hide a loss of progress, which the manual
  now states: with 4 of 9 relays dropping, none of 142 nodes had the block when its line was printed.

## Uploads on a repeated recovery call

Rejected by argument. Another shard's circuit shows one exit two cells of a node, which breaks P5 for a single relay. A new circuit
per call keeps P5 for one relay, but is off schedule (f^2), costs 350,000 circuits per call at the reference load while the network is
recovering, and does not get past a colluding entry. Uploads use the shard's current subscription, so they already reach a newly drawn
exit after each renewal (at most 32 heights). That is too late for the 30 s of P1, and does not happen while no blocks are produced.

## Open: the cost of an attack

With 2,000 light nodes and a block every 2 s on 8 cores, two scenarios gave no wrong verdict but overloaded the machine.
`selective-disclosure-colluding-storage` took 20 core-seconds per block, and up to 333 nodes missed an honest block.
Each forged hint names a different third of the relays and so replaces many circuits; that is the suspected cause, not
profiled. In `withhold-all-collude`, 849 nodes were late for an honest block that followed 25 withheld ones; sealing
circuits was 43% of the light nodes' CPU in a profile with 200 nodes.

Later runs with 2,000 to 2,110 light nodes shared the 8 cores with a varying load, so the gain of each change is unknown.

| Scenario | Change | Honest blocks |
|---|---|---|
| `selective-disclosure-colluding-storage` | Hint quota, 2 s interval | missed |
| | 4 s interval (2 runs) | missed; with 150 nodes it passes, worst p99 3.3 s |
| | A retry counts as a success only if its exit is new or enough exits have answered (2 runs) | missed |
| `selective-disclosure` | All of these | none missed, worst p99 5.6 s |
| `equivocate-colluding-storage` | 2 s interval | none missed, worst p99 8.4 s |
| | 4 s interval; 4 certified headers per height instead of 24 | missed |
| | Also the retry rule, and fewer concurrent dials | passes, worst p99 1.6 s |

In a profile before the retry rule, sealing circuits was 47% of the swarm's CPU, and opening them 29% of a relay's. A small run
counted 83 retries and about 70 other circuits per node after start-up. Once relays lag, audits time out (about 120 waves of dials
per second) and 15 to 47 nodes per second change entry, each with at least 32 new circuits, which sustains the overload.
Not tried: a lower retry quota for blocks that a beacon denies having verified.

## Honest blocks after selective disclosure

With 9 relays and 60 light nodes, one or two nodes took 7 to 24 s on an honest block. With 31 of 64 relays colluding and 50,000 nodes,
the attack cost about 50 circuits per node, which overloaded the relays. The sampler's simulation reproduces both (`disclosure_test.go`).
There, all extra circuits come from nodes with a colluding entry.

| Cause | Change |
|---|---|
| An exit counted as used if any height of a new circuit used it, so one block could lack distinct exits and a valid sample was discarded | Exits are counted per height |
| Rotating hints closed working circuits | A list that does not grow closes none at once |
| Every timeout of a withheld block applied the remaining hints | They apply only if they explain every missing sample, and the timeout is then 1.5 s |
| A retry that a colluding exit answered replaced the subscription | The block's verdict replaces it, unless the last available block is more than 3 heights back |
| A colluding entry omits the hint that a height is unverified | A block that no signed beacon of an audit claims counts as unverified too |
| Retries stopped when two successes brought no new exit | Such a success earns one more retry, until a retry of the block has failed |

Extra circuits of a node with a colluding entry, as subscriptions + circuits for past heights. 64 relays, three withheld blocks
8 s apart and then three honest ones, mean of 12 secrets. The changes within a column were not measured separately.

| Colluding exits serve | Before | All but the beacon rule | All changes |
|---|---|---|---|
| No circuit | 40 + 30 | 20 + 30 | 20 + 8 |
| Every circuit | 47 + 65 | 23 + 70 | 23 + 22 |
| Only new circuits | 115 + 107 | 24 + 104 | 25 + 46 |

| Simulated | Before | After |
|---|---|---|
| Honest blocks that needed a retry, of 720 (9 relays, three withheld blocks 0.3 s apart) | 26 | 0 |
| All 32 samples lost, 12 relays, slowest of 20 secrets | 7.7 s | 4.7 s |
| A second third of 64 relays fails 10 s after the first, median | 2.4 s | 1.5 s |
| Blocks available within 4 s, of 720, if 4 of 64 relays drop replies and the entry gives no hint | 649 | 636 |
| The same with 10 of 64 | 229 | 176 |

`relay-pause` with 100 nodes had a worst p99 of 2.9 to 3.0 s before (2 runs) and 2.6 to 3.0 s after (3 runs).

- Tried: two retries for a success from a known exit. With 9 relays it raised the circuits for past heights from 41 to 76.
- Rejected by argument: refuting hints with a beacon or sample of a hinted relay. The entry chooses which ones it forwards, and honest
  hints name slow relays, which send both.
- Remaining: the first forged hint costs about 20 circuits, because it looks like a real failure. Withheld blocks 0.3 s apart
  still cost 40 to 77 circuits (58 to 94 before).

## Evidence that the attacks are real

- With a colluding majority, exactly one victim is deceived and the check of P1 fails.
- Each forged fraud proof passes the parser and fails on its content.
- Replayed requests and garbage uploads appear in the relays' drop counters.
- The number of false verdicts in `withhold-all-collude` is tested in both directions against the exact probability of
  the withheld set, so exits that serve nothing would eventually fail too.

## Coverage arithmetic

The number of uncovered cells, taken as normal with its exact mean and variance, reproduces all six published figures of
Al-Bassam, Sonnino and Buterin exactly (561, 280, 112; 2,258, 1,129, 451). For k=256 and 32 samples it gives 11,340. The
real sampler, with one cell per shard, matches the same formula within 1% at k=64.
