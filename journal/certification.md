# Certification

Between a verified block and its certificate, a storage node writes its shards, records the height, signs, and gets
133 votes to one aggregator. At the reference load on one machine, 200 nodes write 207 MiB to one disk for each block.

All figures are from an 8-core virtual machine with ext4 without a journal, while other work ran on it.

## How many fsyncs

A vote needs three: the shard file, its directory and the signing record. The guess was that 600 fsyncs per block would
dominate, and that the signing record should be merged into the shard file. The guess was wrong. The table gives the time until 133
of 200 concurrent writers had 1.03 MiB durable, over 5 rounds. `experiments/fsync` has a benchmark of the main variants.

| Variant | Median | Range | CPU, all writers |
|---|---|---|---|
| New file, one fsync | 161 ms | 146-176 | 1.09 s |
| File and directory | 161 ms | 157-197 | 1.09 s |
| Three fsyncs, concurrent (chosen) | 181 ms | 149-200 | 1.08 s |
| Three fsyncs, serial | 181 ms | 168-201 | 1.10 s |
| Append to one log | 142 ms | 131-185 | 1.04 s |
| `O_DIRECT` (second run) | 149 ms | 121-195 | 0.13 s |
| Drop the cached pages after fsync (second run) | 120 ms | 97-149 | 0.54 s |
| Overwrite the same file, the device's limit | 66 ms | 58-77 | 0.07 s |

The two extra fsyncs cost about 20 ms, within the spread. Most of the gap to the limit is the allocation of new pages and
disk blocks, which a store that keeps its data cannot avoid. One node alone needs 1.5 to 6.5 ms. `O_DIRECT` and dropping pages
would save under 1% of a 32-core block budget, need code for each platform, and send every later read to the disk, so neither is used.
The separate signing record stays, because it survives pruning and the deletion of a corrupt shard file.

At a lower load, that benchmark gave 92 to 116 ms with one fsync, 133 to 146 ms with three in series, and 71 to 76 ms for overwriting.
The real store (`BenchmarkPutSquare`, without the signing record) took 104 to 139 ms for all 200 nodes and 2 ms for one.

## Who aggregates

| Option | Vote messages per block, by arithmetic | Weakness |
|---|---|---|
| The producer | 200 | Nothing is certified after the producer fails |
| Every node | 39,800 | Messages and wake-ups |
| 4 nodes ranked by header hash (chosen) | 796 | All 4 may be faulty |

An aggregator verifies the sum of a quorum, so honest votes cost one pairing check. Publishing the certificate verified it a
second time; that check was removed from the critical path.

A dead node has no link and is skipped at once. A paused node keeps its links, so with a third paused, 1 block in 81 would wait
for the 200 ms timeout, which is enough to set a p99. Votes therefore continue down the ranking until they reach a signer of the
previous certificate. In simulated time, with all 4 aggregators silent, that took certification from after the first timeout to
under 10 ms. The first block after a pause, and aggregators that sign but discard votes, can still cost the timeout.

## One header per height without a disk

A node cannot know that its disk is old, so it assumes so at every start. The first version compared each header's
first-seen time with the end of catch-up, which a clock step can defeat. It now takes a set of header hashes at that moment.
Refusing every height with two headers would be simpler, but a flood of headers would then stop all later blocks.

## Faults that tests found

- **Repair undid pruning.** Shard files expire seconds before their ledger records. In between, nodes fetched the expired shards
  again, kept them for another window, and called light nodes for the rest. Repair and recovery now share one test of expiry.
- **Repair downloaded a block 8 times.** With the worst third of 12 nodes wiped, no peer holds their shards, and each shard was
  regenerated from a whole block. On a machine with a load average above 150, `storage-thirds` then wiped the last third before repair
  had finished, and lost 2 blocks. A node that lacks more than 3 shards now fetches the block once. With 1 MiB blocks, that
  alone cut the mean bytes received per storage node and block from 2.6 to 1.6 MiB, and storage CPU from 0.79 to 0.54 s per block.
- **A scenario could not fail.** `corrupt-shards` passed with repair compiled out, because the undamaged parts of all files still
  held 16 shards. It now ends by erasing every other disk, and fails without repair, as `storage-thirds` does.
- **`pruning` first ran for 100 s** and reported growing relay memory. Its warm-up third was shorter than the 60 s for which blocks stay in
  memory. Over 270 s the same check passes.
