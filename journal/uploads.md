# Recovery uploads without circuits

## Problem

Light nodes uploaded retained cells through their subscription circuits. That broke two promises.

- **P1.** An upload waited for a confirmed circuit, so after a total outage a recovery waited for 32 circuits per node. It failed
  with 12,500 nodes ([multi-machine.md](multi-machine.md)).
- **P5.** One relay named the uploader of a cell at 11 to 13 x chance.

The first guess for P5 was that circuits opened at a reconnection identify their owner. But one relay is the exit of only 5% of them.
The evidence that covers every cell is the release: an entry knows when its clients uploaded, and storage nodes know which batch
held a cell. A batch with n nodes' cells is guessed with probability 1/n and holds n/N of the cells, so **every distinguishable
release adds about 1 x chance, whatever its size**. Larger batches cannot help. Only one release with nearly all nodes can.

## Design

| Decision | Alternative | Why not (arithmetic, unless a figure is given) |
|---|---|---|
| One onion per cell, in queues of its own | Circuits | 7 onions replace the wait for 32 circuits and their confirmations |
| One release once arrivals subside, after 10 s at most | 15 s at most | On 4 cores at a load average of 80, the first call came 13 s after the outage, and the read took 31.5 s |
| | A fixed delay | Every recovery would take the worst case |
| | Nodes withhold cells at random per round | Two rounds give 1 + q x chance if the first has a share q of the cells, and q = 0.25 rebuilds nothing |
| A node's exits collide as independent draws do | Distinct exits | Storage nodes see exits, and a shared one would prove two owners: 52.5% on pairs with 20 relays. The guesser's test finds this leak |
| | Independent draws among the relays not dialed | Half of the roster doubles the collisions: 52.5% again |
| A repeat keeps its exits for 18 s, with new middles | New exits | Early nodes' cells would be released twice, and each repeat would postpone the release |
| Entries repeat a call after 10, 30 and 90 s | Every 10 s | A withheld block would keep all nodes uploading cells that exits already have |
| | A backoff in each node | Nodes would answer different rounds, and no round would get enough cells |
| No replay filter | A filter at the middle | Exits discard duplicates. An entry with a colluding exit can mark an upload by a delay as well |
| Frames at wall-clock multiples of 400 ms | A delay per relay | A peer then wakes once for all senders. The gain was not measured |

## Measuring

- **Chance is over the holders.** Nodes that were replaced cannot upload, which alone is 1.4 x under 30% churn. The row
  `one relay: recovery uploads` keeps chance over all askers. A first version counted only the nodes that had uploaded; a starved run
  in which about 570 of 1,900 did so then scored 1.34 x, which hid most of the leak. Holders that return late now count.
- **The baseline knows that a relay is not the exit of its current clients' uploads.** This was added after a starved run failed at 1.31 x,
  in which the release alone explained 1.17 x. It raises chance from about 1.03 to 1.1 times 1/holders with 20 relays.
- **Decoys come from the sibling's group of shards.** A node retains cells of one group, so the rules alone score 91% or more otherwise.
- **The check bounds these figures, and does not test significance**, because nodes that miss the release always leave some advantage.

## Results

Single runs with 20 relays on 4 cores that other jobs used to a varying degree. Times run from the outage to a complete read.

| Workload | Protocol | Uploader, x chance | Pairs | Time |
|---|---|---|---|---|
| `linkability-recovery`, 2 blocks | Circuits; chance over all askers, any decoy; load average 140 | 16.5 | 94.6% | not in 60 s |
| The same | Onions alone: a release after 1 s and then every 4 s | 3.6 | 76.3% | 17.8 s |
| `linkability-recovery` | Onions, one release | 1.07 | 51.2% | 19.5 s |
| `linkability --interval 3s` | Onions, one release | 1.05 | 50.3% | 11.0 s |

The first row also predates X25519 and the dial backoff, so its time does not isolate the onions.

Waiting for arrivals to subside costs about 2 s: `light-recovery` with 200 nodes went from 8.7 s to 10.2 s. With 3,130 nodes, 1 MiB and 12 relays it takes
11.2 s, and 16.8 s with server churn. The 10 s target is missed. 5.5 s pass between the servers' start and the first call, most of it in the three
pull rounds after which a storage node gives up on its peers. Nodes reconnect during that time.
