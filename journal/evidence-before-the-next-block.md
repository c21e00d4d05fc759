# A failed entry must produce evidence before the next block

## Problem

Light nodes leave an entry only on evidence, and two scenarios exceeded their limit of 6 s. The nodes' debug logs showed both causes.

- `partition-thirds`: the relays were cut off after their last frame for block 4, and before their subscribers had it. They missed no deadline until
  block 5. In one run, 139 of the 159 failovers from them came 6 s after block 4, on a standby's report.
- `relays-bandwidth-throttled`: the first exclusion of an entry used up its subscribers' monitors. About a dozen of them got block 4 in time and stayed.
  They learned of block 5 only from a keepalive, and the exclusion ended after 6 s, so some waited for the second one.

## Design

- With a stretch of 1, a relay sends each peer a heartbeat after it has delivered a block, and probes the peers that sent none.
  That is one more write per peer and block, and none without slack.
- A first exclusion dismisses the subscribers if the remaining relays' load would be at most 70. That bound already decides whether a trailing relay is replaced.

| p99 in ms, four runs each | Before | After |
|---|---|---|
| `partition-thirds`, block 4 | 6,640; 6,291; 6,443; 7,160 | 5,310; 3,597; 5,199; 3,664 |
| `relays-bandwidth-throttled`, block 4 | 4,485; 4,377; 2,383; 4,369 | 4,872; 4,574; 4,571; 2,386 |
| The same, block 5 | 6,870; 413; 113; 1,533 | 922; 576; 2,566; 127 |
| The same, block 6 (limit 2 s) | 2,870; 544; 609; 576 | 560; 591; 595; 556 |
| The same, a relay's writes per block, with 21 relays | 166 to 171 | 182 to 185 |

Both changes were measured together. Each has a test in simulated time that fails without it.

## Rejected without a measurement

- A node leaves once three monitors report its entry. Colluding standbys could then move about a tenth of the nodes away from honest entries.
- A probe of every peer after each block. It costs an answer too, and a relay that is cut off would record a fault for every other.

## What remains

The runs above 5 s are those in which some relays were found down at 1.5 s and the others at 3.5 s. A node that fails over to one of the
latter waits 2.5 s for the answer to its Subscribe. Without slack, an entry that fails after its last frame is still found only with the next block.

`relays-cpu-throttled` failed in one of four runs afterwards, and in none of three before. Its block 6 took 2,675 ms, with a limit of 2 s, because two throttled relays were
excluded only at block 7. One run before the change also had such a late exclusion, and took 1,845 ms. The cause of the late exclusion is not known.
