# Recovery from light nodes

When no server has a block, storage nodes must rebuild it within 30 s from the 7 cells that each light node retains, without a
coordinator and without learning who held which cell. At the reference load, 35,000 light nodes upload 245,000 cells.

## Who collects

| Option | Copies of the cells that exits send | Weakness |
|---|---|---|
| Exits push to every storage node | 200 | Traffic, and 200 verifications of every cell |
| One elected node | 1 | An election, and a full timeout whenever that node is faulty |
| 2 nodes ranked by header hash, doubling every 7 s (chosen) | 2 to 8 | A slow recovery does duplicate work |

The first two were rejected by this arithmetic and not built. Collectors poll with a cursor, so a restarted relay or a late
collector needs no special case. No message postpones a takeover, because a malicious collector could otherwise stall it.

A collector's CPU is not the limit. `BenchmarkCollectReferenceBlock` verifies 245,000 uploads (159,203 distinct cells) and decodes the
8 MiB block in 298 ms on one core. On 8 busy cores it took 335 ms; that was not tuned, since timers account for most of a recovery.

## Calls must not become a probe

A call makes light nodes upload cells, so a malicious storage node could use calls to load them or to collect timing samples.
Each relay first tries to get the block from servers, and a call for an obtainable block costs its caller 16 tokens of a bucket that
refills at 4 per second. Exits release cells in sorted batches, never in arrival order; [uploads.md](uploads.md) says when.

A producer can create withheld headers at will, and each starts a recovery. They have their own slots, apart from those of
certified headers and of headers that only light nodes still know.

## Saying that too few cells remain

An attempt waits 12 s without a new cell, longer than the 10 s after which entries ask again. In the first version, each
collector that took over waited those 12 s again, and the last of 6 nodes had not reported `insufficient` after 30 s of simulated time.

Cancelling attempts on two failure reports would let two malicious nodes end an honest attempt. The reports now only
shorten the idle timeout to 5 s. An attempt that still receives cells continues, and all 6 nodes report within 30 s.

Exits now hold their first release for up to 10 s, which a collector would mistake for silence. They therefore report that they are
gathering, and the collector believes each relay for those 10 s. The 12 s became 5 s without progress, but 13 s in all at least.
In `light-recovery-too-few` the first report comes 11 s after the first call.

## Many blocks, and the first call

Six blocks were in recovery at once, and each spent most of its 3 s on timers that protect the uploaders. More slots are free until the
relays' cores are busy, and that depends on the number of light nodes, which storage nodes do not know. A fixed 20 slots would queue 110,000
uploads per relay and hop at the reference load, so releases would miss most uploaders. Slots therefore grow from 6 to 32, by one for each second
by which a round was shorter than 7.5 s, and shrink likewise.

The first call came 5.5 s after the servers' start, because three pull rounds backed off from a stall timeout without history. When the probed
peers answer that they hold nothing and no broadcast is expected, the rounds are now 100 ms apart.

| Workload | Before | After |
|---|---|---|
| Simulated time, 70 blocks with intact ledgers (the slots alone, at most 20) | 49 blocks in 31.3 s | all in 18 s; the newest in 4.6 s |
| `light-recovery`, 200 nodes, one run (the rounds alone) | 10.2 s, in [uploads.md](uploads.md) | 7.6 s |
| `light-recovery-many --light 200 --block-size 64KiB`, 6 + 6 servers, 8 shared cores, two runs | not run | all in 21.2 and 23.6 s; the newest in 8.2 s |

The scenario was not run with its own 2,000 light nodes. A few older blocks still enter the first wave, because headers arrive in random order.

An upload costs a light node about 0.3 ms and the relays 0.12 ms. 70 blocks of 2,000 nodes are 980,000 uploads, or 410 core-seconds, so
30 s need at least 16 cores. At the reference load a block is 245,000 uploads: 0.46 s on each one-core relay, or 3.2 s of one 32-core machine.

What failed: the shorter rounds first applied only to blocks whose probes the rate limit had let through. Those were a random third, so heights
28, 34 and 45 of 70 were recovered first. A suppressed probe now counts as an empty one.

The first rule added two slots per round under 6 s, up to 20. It recovered 62, 54 and 20 of the 70 blocks in 30 s, at load averages of about 10, 33
and 76. The final rule was only run at load averages up to 34. With more than 16 attempts at once, a node also forgot its older ones and reported blocks
as rebuilt from 0 cells.

Calling only as many light nodes as a small block needs was rejected. An entry knows whom it called, so the anonymity set would shrink.

[batched-uploads.md](batched-uploads.md) describes what replaced the adaptive slots and the onion per cell.
