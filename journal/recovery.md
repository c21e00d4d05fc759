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
