# P5 in detail: every signal, figure and limit at 4dfd9f83

[The manual](../docs/anonymity.md) has the bounds and the current figures. This is the complete analysis behind them.

## What each party sees

A light node requests its 32 cells through eight circuits, one for each *class* of four shards. A circuit has three distinct
relays: entry, middle and exit. The node also keeps idle connections to up to 11 *standbys*; they and the entry are its *contacts*.
In a recovery, each retained cell of a block takes three relays of its own in a one-shot upload. If over four blocks are called,
or the roster has 32 or more relays, it shares the upload with one cell of each of up to 31 other blocks.

| Party | Sees | Does not see |
|---|---|---|
| Producer, storage nodes | Fetches of whole shards. In a recovery: uploaded cells, the relay that released them and their batch | Any sample request, any light node's address |
| Standby | The node's address and online times; the phase of its keepalives, its clock error modulo 500 ms, and its head in each; queries for headers; uploads that answer its own calls. Four or more learn its entry, and so its failovers | Circuits, cells |
| Entry | The same, and each circuit's middle, heights and timing; when the node uploads; the headers that it retains | Exits, cells |
| Middle | Each circuit's entry, exit, heights, timing and batch of closes | Addresses, cells |
| Exit | Each circuit's middle, heights, timing, batch of closes and four cells per block; uploads; that a circuit replaces another that it served | Addresses, entries |

Sizes depend only on the block, and circuit IDs are assigned on each link after a shuffle. That leaves timing and heights:

- All nodes' circuits of a class start at the same heights. A node sends those *renewals* at a phase of its own, so the middle holds them, forwards them together and confirms them itself.
- No renewal or spare key leaves with a keepalive that a standby sees.
- A node's contacts are not its exits, unless fewer than two other relays work. That lasts for a minute after a connection has ended, so a relay that dismisses a node does not
  serve its next circuits. The contacts from before a restart or a sleep are not the exits of its catch-up.
- Relays' weights give none more than 1.25 times the uniform share of a node's circuits. Standbys and the paths of uploads are chosen without weights.
- The circuits of a node that has just connected last at most 13 heights. Each seed covers four heights, so renewals do not repeat their seeds.
- A middle collects requests for future blocks until its next tick, which comes every 2 s. Spare keys, which a failover uses later, wait for a tick at the entry and at the middle.
- An exit answers and refuses circuits by the batch, and the middle fills each gap with a dummy reply. A middle releases a block's pushes together.
- A middle forwards closes together, once per four heights or when they are a quarter of its circuits at that exit. An entry closes the circuits of departed nodes only for 64 or more
  at once, because every standby sees a disconnection and could match it with a colluding exit.
- An exit holds recovery uploads until arrivals subside, for up to 16 s, and releases them sorted. Two uploads of one node share an
  exit as often as those of two nodes.
- If several blocks are called, or the roster has 14 to 31 relays, cells are released by relays that do not depend on their exit. An upload's size depends only on the call, and a first
  answer shows only the group of four heights in which its owner joined or left.

## Figures

```sh
dasnet devnet --share-signature-checks --scenario linkability          # a recovery, 30% churn, joins, catch-up, a relay crash and a pause
dasnet devnet --share-signature-checks --scenario linkability-steady   # no faults
dasnet devnet --share-signature-checks --scenario linkability-churn    # every light node is replaced in 30 s
dasnet devnet --share-signature-checks --scenario linkability-recovery # a recovery while 3,130 light nodes reconnect for 8 s or more
dasnet devnet --share-signature-checks --scenario linkability-recovery-many # the same with four lost blocks
dasnet devnet --share-signature-checks --scenario linkability-steering # 7 relays attack 1,000 light nodes
```

Each has 6 storage nodes and 20 relays, and the first three have 2,000 light nodes. The figures are from single runs on 32 shared cores.
`linkability-colluding-storage` is the first with storage nodes that sign anything.
Every coalition includes the producer and all storage nodes. Ranges are one-sided 95% confidence bounds for that run.

### One relay

| Question | Scenario | Trials | Chance | Success | Must exclude |
|---|---|---|---|---|---|
| Who asked for a cell | `linkability` | 2,333,340 | 0.0494% | 0.0499% (0.0476% to 0.0524%) | 0.0617% |
| The same | `linkability-churn` | 2,891,040 | 0.0382% | 0.0367% (0.0348% to 0.0386%) | 0.0478% |
| Whether two cells had one asker | `linkability` | 387,272 | 50% | 51.2% (51.0% to 51.3%) | 52% |
| The same, for cells of two classes | `linkability` | 17,278 | 50% | 50.2% (49.6% to 50.8%) | 52% |
| Who uploaded a cell | `linkability-recovery` | 2,362,020 | 0.0517% | 0.0588% (0.0562% to 0.0614%) | 0.0646% |
| Whether two cells had one uploader | `linkability-recovery` | 87,176 | 50% | 51.2% (51.0% to 51.5%) | 52% |
| Who uploaded a cell | `linkability-recovery-many` | 2,322,080 | 0.0496% | 0.0561% (0.0535% to 0.0587%) | 0.0621% |
| Whether two cells of one block had one uploader | `linkability-recovery-many` | 87,118 | 50% | 50.5% (50.2% to 50.8%) | 52% |
| The same, for cells of two blocks | `linkability-recovery-many` | 201,248 | 50% | 51.2% (51.0% to 51.4%) | 52% |

With the logs of all relays, the same guesser is always right. That is the control.

The advantage on pairs is inherent: 3 of a cell's 31 siblings share its circuit, and one relay serves 1/20 of the circuits. It grows as
the roster shrinks, and below 14 relays a node has fewer than eight exits to choose from (`--scenario linkability --light 400 --block-size 64KiB --interval 3s --relays N`):

| Relays | 8 | 10 | 12 | 14 |
|---|---|---|---|---|
| Success on pairs | 54.4% | 52.8% | 52.3% | 51.4% |

The first three were measured at or before commit 22014cf.

### Several relays that only observe

Success at naming the asker. The first two rows are computed: the share of circuits on which those relays collude.

| Colluding relays | 2 of 20 (10%) | 4 of 20 (20%) | 7 of 20 (35%) |
|---|---|---|---|
| Whole path, the exact form of f^3 | 0 | 0.35% | 3.07% |
| Entry and exit, the exact form of f^2 | 0.53% | 3.2% | 11.1% |
| `linkability-steady`, renewals | **0.23%** | **0.78%** | **3.8%** |
| `linkability-churn`, renewals that were closed early | 0.20% | 0.96% | 3.9% |
| `linkability`, all cells | 0.47% | 2.1% | 7.8% |
| `linkability`, joins, failovers and retries | 0.61% | 3.0% | 11.3% |
| `linkability`, catch-up | 1.7% | 7.5% | 24.9% |
| `linkability-recovery`, uploaded cells | 0.44% | 1.9% | 11.0% |
| `linkability`, pairs (chance is 50%) | 51.9% | 53.1% | 55.8% |

Renewals are near f^3. Any other circuit (join, failover, retry, catch-up) shares its entry, middle and heights with few others, so a
colluding entry and exit match it by timing, which costs about f^2. A replacement repeats its predecessor's seeds, so a match of either exposes both.
Catch-up costs more, because a colluding standby can replace the entry: it saw where the backlog starts and when the node returned.
A standby also knows the node's entry, which a colluding middle sees too. That accounts for about a tenth of the figure on joins, and a seventh of that on catch-up.

### Several relays that also steer

Seven of 20 relays disturb the samples of honest relays, so that nodes rebuild circuits until they have colluding paths.
With false hints, their entries also report six honest relays down and give all of them the lowest weight. The rows are values of `method` in `linkability-steering`.

| Method | Asker, all cells | Asker, renewals | Pairs |
|---|---|---|---|
| `hints`: false hints alone | 8.9% | 8.8% | 56.5% |
| `delay`: false hints, and replies 4 s late | 11.3% | 0.07% | 56.5% |
| `drop`: false hints, and no replies | 13.4% | 0.08% | 58.4% |

Against such a coalition, expect nearly f rather than f^3: a colluding entry can reject each path that its accomplices do not complete.
Delays and drops are visible as verdicts that take many seconds.

## Where P5 stops holding

| Condition | Effect |
|---|---|
| Two or more relays collude | The two tables above |
| Few nodes join at a time | A colluding exit and any one of a node's contacts match its first circuits to its dials, which approaches f. `linkability` has about 7 joins per second |
| A transition | A node's first circuits of the next epoch mix with those of the nodes that join in the same batch, a sixth of all with the default notice. This is computed |
| The adversary learns when nodes connect to honest relays, for example from a wallet's server | One relay scores up to about 4 x chance. An observer of all links is outside the model |
| Many relays are down, slow or suspected | A node must use contacts as exits. In an overloaded run, one relay scored 1.6 x chance on the cells that it served; `dasnet check` sets no separate bound on those |
| Other relays lower their weights, as in an overload | One relay serves up to 1.25 times its share, and its advantage on pairs grows alike: from 1.4 to 1.7 points with 14 relays. This is computed |
| An entry hints that a relay is down | The circuits that end there are replaced outside the batches of renewals, like retries. A colluding entry can learn a circuit's exit that way |
| A relay tells entries different weights | Its circuits come from the favored entries. That helps only with a colluding standby, which knows whose entries those are. This is not measured |
| Both cells of a pair share the colluding exit | It always links the cells of one circuit, and scores about 68% on those of two |
| A block is recovered from light nodes | Chance is over the nodes that still hold cells, so 30% churn raises it 1.4 x. Uploaded cells of different groups of 8 shards rarely have one owner |
| Nodes upload over 16 s after the first upload, or after a pause of 2 s or more in all arrivals | The advantage on uploaded cells is the inverse of the share that came in time. Exits cannot wait longer without breaking P1. Each further release adds about 1 x chance or more. One follows only if the first does not rebuild the block, or if neither storage nodes nor relays deliver it within 4 s |
| Blocks share their uploads | An exit links the cells of one upload, and with 20 relays scores 51.7% on pairs from two blocks. That advantage is inversely proportional to the number of relays. Its empty slots show heights that the owner missed in between, and after a repeated call the exact heights at which it joined or left |
| A node changes its address | Its contacts can recognize it, because it returns to the same set of relays. The figures assume that they do |
| Few nodes ask about a height | Chance is 1/N over those nodes. A node that catches up or samples on demand alone has no cover from a contact and an exit that collude |
| `dasnet get` and range reads | Not anonymous: servers see the reader's address and the bytes that it reads |

## Method

1. Every relay runs behind recording wrappers (`behavior = "record"`). It logs connections, polls, monitors, subscriptions, spare keys, requests,
   first replies, closes, uploads and recovery batches, with their times and what its own key decrypts.
2. After the run, the reader host downloads the logs over the relays' server ports, so only the results enter the history. Anyone
   can download them: use `record` on test networks only.
3. A guesser gets the logs of one coalition, and the recovery batches that storage nodes received. Coalitions rotate through the
   roster: by one relay, or with over 20 relays by their size. If the scenario has relays with `collude = true`, they are the only coalition, and no bound applies.
4. The guesser links circuits by their seeds, and follows ciphertexts and spare keys through colluding hops. It matches entries with exits by
   middle, heights, and the delays of requests, replies and closes. It suspects the nodes that dialed, polled, named an entry, subscribed, cancelled, left or uploaded
   at the right moment, those that named the entry which a colluding middle saw, and those whose head or height of joining or leaving fits a circuit's range.
5. The scorer, which alone has the nodes' secrets, draws the trials. Two-fold cross-validation selects the guesser's best rule for
   each kind of evidence, so a poor rule cannot hide a leak. Pairs have distinct shards, and exactly half have one asker.
   In pairs of uploaded cells, both halves have the same groups of shards.

*Chance* is measured on the same trials: it is the success of a guesser that knows only the protocol's rules and its own clients.
That guesser attributes a cell that it served to a node that it has not seen, and any other cell to a node whose entry it is. With 20 relays it scores 1.09/N.
For uploaded cells it chooses among the *holders*: the nodes that sampled the block and were online at any time after the first upload.

[`dasnet check`](../docs/checking.md) enforces the bounds for one relay and the control, and for uploaded cells with 500 or more holders.
It needs about 20 blocks to exclude 1.25 x chance. For 50,000 light nodes and 61 blocks the guessers take about 10 GB and 40 minutes of CPU time.
If storage nodes rebuild a block from the first few relays' releases, so few distinct pairs of
uploaded cells remain that their figure varies by more than its confidence bounds.
