# An attack must not make honest nodes work

## The problem

`scenarios/multi-machine/promises.toml` on one-core machines with 50,000 light nodes, at 5eda08e and before. The target for an honest block is 3 s.

| p99 in seconds | 64 relays | 192 relays | Cause, from the counts by kind and second |
|---|---|---|---|
| Block 3, after a mis-encoded one | 2.4; 3.0 with honest servers | 1.9 | The 8,600 writes to standbys last until 5 s after it, and overlap the next block |
| Block 5, after silent entries | 19.9 | 6.5 | A silent entry was polled 2.5 s after the proof, and left 2.5 s later. A tenth of the next entries were silent too. With 64 relays the colluders also saturate themselves |
| Blocks 10 and 11, after withheld ones and false hints | 13.6, 9.6 | 6.3, 5.0 | With 192 relays, 24,700 nodes made 63,000 moves and about 700,000 polls in 7 s. Their new circuits carried delivered blocks again |
| Last rejection (target 7) | 7.4 | 5.4 | |

Each withheld height also cost a node 14 writes of its own, and each rejected one another. After a total loss, 1 node lacked the next block, and 241 did at 32 MiB.

The constant-rate test had missed the queries: its withheld blocks were consecutive, so the head never passed them.

## The changes

The devnet figures are single runs of that scenario with `--storage 24 --relays 36 --light 3000 --block-size 2MiB` on a busy machine, so only counts and whole seconds matter.
The others come from the tests in simulated time.

| Invariant | Change | Before | After |
|---|---|---|---|
| A missing block adds no write | Queries travel with keepalives, and one link message gets one answer. The entry is asked by itself only in a catch-up, because it announces everything else | 5.35 writes per block if every other block is withheld; 1.59 in `promises-honest-servers` | 0.98; 0.89 |
| The check of an entry does not wait for a download | A standby's notice that the entry lacks causes the poll, after 400 ms | Block 5: 3.8 s | 0.6 to 0.8 s, as fast as the others |
| A node tests a relay before it moves there | It polls up to two successors in the last 1.2 s of an unanswered poll | 29 of 380 moves went to a silent relay | 4 of 328 |
| One honest answer ends a check | Doubtful hints cause 1, 3 and then 7 polls, the successors first | 13.3 and 6.2 writes in the two intervals of the attack; 3,086 moves | 3.4 and 2.3; 1,472 |
| A lie that changes no path costs nothing | That check starts only when the node needs a circuit. Until then it believes a third, which any entry may claim | 3.4 and 2.3; 1,472 moves at once | 1.0 and 1.0; 390, at renewals |
| No circuit is opened for an uncertified header | New circuits no longer reach back to such heights below the head | They carried the later blocks again | None; not measured by itself |
| Evidence uses idle time first | See below | 2.4 to 2.5 s | 1.9 s |
| A higher block is younger, connected or not | A block is live within a minute of a lower one's certificate, even across an outage | 25 rounds of circuits with 192 relays, 4 with 64 | 1 |
| | Otherwise up to eight classes are requested again at once | 26; 4 | At most 5; 2 |

Together: 3.55 writes per node and block before, and 1.63 after. With 64 relays and 5,000 nodes: 3.81 and 1.66, and a worst p99 of 6.2 and 1.2 s, though that build also has other changes.
What remains above 1 is one request for each proof, and one to each colluder that announces a false one.

The rounds explain the missed blocks of a recovery best. A node with one connection and one lost circuit needed a third of the roster to vouch for the block, and added two
relays per round trip. The run kept no logs of those nodes, so this is inferred.

## The writes to standbys

`TestModelOfSeparateMachines` with 64 relays, a temporary phase that disperses a mis-encoded block, and the broadcast's rates divided by the model's scale of 20. Without a bad block the p99 is 1.8 to 1.9 s.

| p99 of an honest block that follows after | 1 s | 2 s | 4 s |
|---|---|---|---|
| An even 2,000 writes per second | 3.3, 3.2 | 3.4, 3.2 | 2.4, 2.5, 2.4 |
| 4,000 per second | **4.1, 4.0** | 3.2, 3.0 | 1.9, 1.9, 1.9 |
| 4,000 between blocks; during a delivery only what the even schedule requires (chosen) | 3.3, 3.3 | 3.2, 3.2 | 1.8, 1.9, 1.9 |

I first kept the second row, which only fits the scenario's timing. The producer chooses the timing. The third is never behind the even schedule, so no notice is later than before.
Its median at 1 and 2 s is 2.0 s instead of 1.7, because the relay counts a block as being delivered only from its certificate on.
A lead in a series made every block of it pay for its own writes, so only evidence without a predecessor in 4 s gets one.

## Wrong guesses

- **An entry's recent report as an excuse.** I skipped the poll if the entry had reported any fraud in the last 10 s. It had reported block 2, so two thirds of the nodes left late, and block 5 took 1.7 s. The rule now compares hashes.
- **One poll for each lying standby.** That was 1.3 more writes per node. Notices that arrive together now use up their quotas together.
- **Any number of queries with one keepalive.** 150 alternately withheld heights made 128, twice a relay's quota, which would have delayed that connection's fraud proofs by 4 s. A write now carries 32, the least asked first.

## Rejected without a measurement

- **Acknowledgements through the entry,** so that standbys skip the nodes that have the evidence. They must follow the verification, which takes up to 2.8 s, so the nodes of silent entries would hear that much later.
- **Pausing the writes to standbys for live blocks.** The producer could then delay every concealed rejection by 2 s.
- **A rejection certificate of relays alone,** which would save the 100 MiB of proofs. One quorum could then reject a valid block.

## What stands in the way

- **None of this has run on separate machines.**
- **A colluding entry can still shed its nodes,** by ending their circuits. That costs what its crash would. The lazy check helps against lies and against passing disagreements, not against that.
- **With 64 relays, a third that saturate themselves** are on nearly every node's paths, and the others lack the slack to replace them. That is the loss of a third, which takes 8 s there.
- **An entry that turns silent without early notices** is left 2.9 s after the first honest one, about 2 s after the next block at 4 s.
- **A recovery needs 11 standby dials per node in the end,** because P3 does. Uploads and the next block need only the first connection.
- A node that requests several classes again shows more of its cells to further exits, and the same number of circuits. Only a node without a block in the last minute does so.

## Undone: an earlier backoff after a total loss

Starting the backoff at 0.8 s instead of 0.1 s cut a recovery's dials from 63,800 to 54,900 for 4,000 nodes, and broke P5. In `linkability-small`, one relay linked 51.8 to 52.3% of the pairs in
five runs of that commit, which all failed, against 51.3 to 51.4% in five runs of its parent. The likely cause: a node first dials the relays that it has not just lost, and forgets its failures only after many.
With fewer dials it therefore connected to relays that it does not prefer, and of 16 relays too few remained as exits that are no contacts.
