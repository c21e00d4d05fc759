# A week of history

The target: a storage node with an empty disk and a week of headers (302,400 blocks) votes in 60 s, and downloads at most twice what it stores.

All figures are single runs on one 32-core machine that other jobs kept at a load of 50 to 220, so times are upper bounds.

```
go test ./internal/node/storage -run - -bench EmptyDisk -benchtime 1x -cpu 8   # 48 storage nodes and 16 relays, 1 Gbit/s, disks in memory
go test ./internal/store/ledger ./internal/store/shardstore -run - -bench Week -benchtime 1x
```

Every block of the first benchmark has the same bytes, so a peer needs one shard file, and each certificate is one signature with the sum of its signers' keys.
A week then takes 7 core-minutes to create, and no disk. The peers serve headers from memory, and shards through the real handlers.

| Empty disk | Before | After |
|---|---|---|
| First vote, 10,000 heights: no delay; 150 ms round trips | 42; 68 s | 4.4; 5.9 s |
| First vote, a week, 150 ms | 34 minutes, extrapolated | 5.4 s |
| Every header, a week, 150 ms | The same | 276 s, in the background |
| Repair of 8 KiB blocks: no delay; 150 ms | 64; 3.7 blocks/s | 746; 254 blocks/s |
| Repair of 32 MiB blocks, 150 ms | 30 MiB/s of blocks | 127 MiB/s of blocks |
| Received / stored: 8 KiB; 32 MiB blocks | 1.65; 3.99 | 1.06 to 1.13; 1.06 |

## What a vote depends on

| Rule | Heights below the head that it reads |
|---|---|
| No second header per height, after a lost signing record | 4,096. Lower ones are refused |
| A report to a starting producer | 5,120 |
| A report to the next epoch's producer | 5,120 + 1,024 |
| The term, reservations and promises about the epoch's end | None: they come with the tips |
| No other header of the height is certified | That height. It can be old, because a certified offer is exempt from the first rule |

So catch-up ends after 6,144 heights, and one number, the unsynced height, says where absence still means nothing. Lookups, the relay's "unused" reports,
the pruning of files without a record, the release of an epoch and the last rule all compare with it. The repair backlog includes those heights, because operators wait for 0 before they replace the next disk.

Two old faults would have become likely once nodes serve while they fill:

- A page was complete when two peers had answered, and their word on the next lower height was final. Two peers that were catching up themselves could so end a catch-up early.
  A gap below a page now counts like one inside it.
- "Ask every peer" meant every connected one. Minutes after the start quorum that may be one, so an old gap now needs a quorum of answers.

Asking every peer for a whole page costs 327 x 10 KB for one unused height, at each start. The request now names only the gap.
A running server also compared its whole history whenever its head moved by more than 8 in a second. It now stops at its previous head.

## Verifying headers

Both certificates of a header cost 3.6 ms with 200 and 128 members. Their signers differ, so the usual batch, with one Miller loop per message, saves less than half.
Summing the weighted hashes per key needs one loop per member and page instead: 1.05 ms per header (`BenchmarkBatch`), and 0.48 ms with 64 members.

The first full run took 296 s, and its profile showed a wrong guess: the ledger cost more than the signatures. It released its mapped pages after each commit, and then faulted them in again.
Doing so once a second cut that call from 89 to 6 core-seconds, and lookups from 169 to 80. The wall time fell only to 276 s, at one busy core of the four allowed.
What else bounds it was not found on this loaded machine. A week's headers now cost 290 core-seconds, half of them for certificates.

## Repair

Nodes with more than three shards, so all in rosters below 173, downloaded whole blocks. The others fetched one shard after the other, each with a probe and two root lists. Three blocks ran at a time.

The readers' scheduler was the obvious tool, but it hedges by design: a far holder is overdue beside a near one, and the shard arrives twice. Package `custodians` asks one node per shard without a probe,
picks it by measured duration times pending requests, and probes only after a failure. A busy holder does not cause a decoding at the first attempt, which would multiply the load of an overloaded network by 4 to 8.

The queue held 4,096 blocks and scanned all remaining heights whenever it drained: 11 million files for a week, by count. It now holds a week, so it can also order the whole backlog.
The order uses the only free evidence of danger, the number of a certificate's other signers that are connected. Asking peers what they hold would be exact, at 200 requests per block.
It is computed once, so later failures do not reorder the queue.

At the default 32 MiB/s, a week of the large load (1.15 TiB per node) still takes 10.5 hours. A 1 Gbit/s link allows about 4, with `--repair-rate`.

| In simulated time: 8 MiB blocks, 12 nodes, 150 ms | Vote without repair | Vote during repair |
|---|---|---|
| 1 Gbit/s | 280 ms | 280 to 300 ms |
| 200 Mbit/s, which is below the default rate | 740 ms | 1,640 ms |

So a node on a slow link delays its own votes until its operator lowers the rate. Deriving the rate from the measured throughput was rejected without building it: one custodian that stalls
would look like a slow link, and could throttle a repair on which durability depends. Suppliers use a second instance of the readers' quota. With a shared one, a repair would get one turn in a thousand.

## The ledger

| A week's ledger, 770 MiB | Before | After |
|---|---|---|
| Start, with the file in the page cache | 8.0 s | 1.5 s, on 4 cores |
| File after nine tenths have expired | 875 MiB | 76 MiB |
| A commit after that | 7.9 ms | 2.7 ms |
| Slowest commit during that pruning | 815 ms | 307 ms |

The start still verifies everything. Verifying in the background was rejected: bbolt trusts its pages, so a flipped bit can free a page in use before the check reaches it.
Instead the two index lookups per record became one comparison of sums of hashes, and key ranges run in parallel. A cold disk adds one sequential read of the file.

Not writing the free list would fix the commits but not the size, and bbolt would then scan the file at each start and after each failed commit. A compaction fixes both.
It copies in short transactions and then repeats the keys that changed, because one long read would block a growing file's remap, and with it every reader.
One file per range of heights would need neither, but lookups by hash would need an index in memory, and all stored ledgers a migration.

## The shard store

Nothing needed a change. With 302,400 files it opens in 4 ms, and a pruning pass takes 5 ms. The first pass after a start and the scan for missing shards each take 10 s in the background.
The scrub's fixed 1 MiB/s was slower than the large load's new shards, so it would never have reached old files. By default a pass now takes at most 48 hours.

Storing two shards of a 32 MiB block takes 10 to 12 ms, against 5 ms for overwriting as many bytes in an existing file (`BenchmarkLargeBlock`). Shards are written straight from the square,
and the three fsyncs run concurrently. Preallocated files might gain those 5 ms, of the 1,450 ms until a certificate, so that was not built.
