# Uploads batched over blocks

## Problem

Every retained cell had an onion of its own. `light-recovery-many` (70 blocks, 2,000 light nodes) needed 980,000 onions and took 141 s
on 8 cores. One block of the reference load took 20.7 s on 32 cores.

## Roofline

| Quantity | Value |
|---|---|
| Public-key operations per onion | Light node: 2 key generations and 2 agreements. Middle and exit: 1 agreement each |
| Time per onion with `crypto/hpke`; medians of three alternating runs | 306 us to seal and 2 x 87 us to open |
| The same with circl | 190 us and 2 x 47 us |
| Onions at the reference load with 30% churn | 245,000: 7 per node, 7,700 layers per relay, 70 core-seconds instead of 118 |
| Uploads that rebuild an 8 MiB block | 157,000, which is 4.5 of a surviving node's 7 cells |
| Bytes per reference block and hop | 190 MB |

One block therefore leaves at most a third of the onions to remove. Many blocks leave nearly all of them.

## Options

| Option | Gain | Outcome |
|---|---|---|
| One onion for a cell of each of 32 blocks | 42,000 onions instead of 980,000 | Chosen |
| Fewer cells per node where there is a surplus | 5.6 x in `light-recovery-many`, 1.5 x at the reference load | Not built. After an outage no relay knows the number of nodes, so early nodes would upload more, and their entry would guess them up to 7 x better |
| One middle layer for all 7 onions | 6 of 14 layers | Not built. The middle would learn which exits belong to one node |
| One ciphertext for all of an onion's cells | 16 bytes per cell | Not built. A middle would have to drop an onion that names any block without a call, and one storage node could spoil all onions by calling another header at each entry. Separate slots let the middle erase that block alone |
| Slots that adapt to the duration of rounds | | Removed. A slot that is refilled by itself costs a whole set of onions. Rounds now start in waves |

## Batching breaks P5 unless exits are hidden

Storage nodes saw each cell's exit. Two cells of one node in two blocks share an onion with probability 1/7, so that alone decides 56.8% of
such pairs with 20 relays (calculated; the guesser's test finds it in a synthetic log). The guesser had no question about two blocks, and now has one.

| Variant of `linkability-recovery-many`, single runs | Pairs of two blocks |
|---|---|
| After its hold, the exit sends each cell to a random relay | 52.06%; failed |
| The same logs, with decoys from the sibling's group of shards, as for pairs of one block | 51.74% |
| The relay depends on the cell, so duplicates merge (chosen) | 51.50% (51.32% to 51.69%) |

The second row removes an artefact: a node has one group per block, so 2,000 nodes left a sampling error that both folds of the
cross-validation shared. The third addresses an excess of pairs with a common relay, which fits nodes that uploaded twice.
The rest is what the colluding relay links as the exit of an upload (0.8 points) or of a circuit (0.6), and falls with the number of relays.

Rejected by arithmetic: an onion to every relay that is not a contact (51.7% from storage nodes alone, and up to 7 x the onions), and forwarding before
the hold (the receiving relay can be the owner's entry, which knows the timing). Scattering adds a hop and a tick, so a single block skips it.

Omitting a partial group of heights for good would let a producer suppress a block with withheld headers beside it. Only the first answer omits it.

## Results

Single runs on 8 cores. Times run from the servers' restart.

| Workload | Result |
|---|---|
| `light-recovery-many`, idle machine | 64 blocks in 15.5 to 18.2 s, and all 70 in 24.1 s. At a load average of 33, the last 6 missed 30 s |
| `light-recovery-at-rate-limit`, busy machine | 8 blocks in 8.5 s; the worst new block had a p99 of 1.2 s |
| `light-recovery --storage 50 --relays 16 --light 12500 --block-size 2MiB`, idle machine, before relays had rounds | 13.7 s, and 8.2 s for the next block |

The last row is a quarter of the reference load on a quarter of its cores, and misses the 10 s. All cores are busy throughout:

| Seconds | Work |
|---|---|
| 0 to 2 | Servers start and connect |
| 2 to 4.7 | Light nodes reconnect, and storage nodes give up on their peers |
| 4.7 to 10.7 | Uploads, about 25 of 45 core-seconds by the roofline. Meanwhile the replaced nodes, which have nothing to upload, dial standbys and open circuits |
| 10.7 to 12.7 | The exits' hold |
| 12.7 to 13.7 | Decoding, dispersal and the read |

## What failed

- Relays first held exactly as many calls as storage nodes had slots. Nodes that learned headers in different orders selected different blocks,
  and 6 blocks were never called. Jobs now wait until headers stop arriving, and relays have a quarter more room.
- An entry repeated its call after 10 s even if the first answers were still on their way, which doubled the load of a slow recovery. The repeat now
  waits up to 6 s. In `light-recovery-many` it still fires just before the first wave ends.
