# The archiver: one state per height, and one window of copies

## Problem

The archive is the only copy after retention, and 22014cf lost blocks in four ways. Each was reproduced by a test before the change:

| Fault | Result at 22014cf |
|---|---|
| A block every 250 ms, 500 ms per write, 20 s of retention | 129 of 240 archived. One goroutine fetched and wrote each block in turn |
| A store that changes what it is given, such as one that keeps the framing of chunked signatures | Next height 2, no missing height. No write was read |
| Servers restored from height 17 to 13, then six new blocks | 2 of the 6 archived until the next sweep. The progress was a height, and a block is a height and a hash |
| Blocks pruned during a downtime | One error count, and then 0 missing heights. The progress had no way to say "lost" |

The `bug-archive-*`, `bug-sweep-*` and `bug-scrub-*` entries show the same cause from other sides. Because everything was serial, each slow step needed a way around it:
descending pages, jitter against the pruning second, a flag for "after a pruned height", three detectors of a stall, and a separate write path for replies.

## Design

- **Finding and copying are separate.** The follower, the retries, the sweep, the scrub and a client's read all call `startCopy`, which checks the object first and is therefore idempotent.
  The follower never waits at a gap. All the ways around slow steps were deleted, and their tests still pass.
- **The progress is a set of ranges with states,** so a week of outage or five million pruned heights cost one range. It is only a checkpoint now, and is written every 5 minutes
  instead of every second: 288 versions a day in a versioned bucket instead of up to 86,400, and no conflict with limits of one write per second and key.
- **Lost and unused heights differ by one timestamp.** Retention starts at the certificate, so a height that a quorum denied less than a retention period before it was pruned never had a block.
- **One lag figure** replaces the stall and lag detectors: the age of the newest quorum head below the lowest waiting height.
- **An anchor detects a restore.** Each request of the follower starts at its last block. The six-block case passes the old head between two requests, so comparing heads is not enough.

## Options

| Option | Result |
|---|---|
| Read every write back at once | Rejected by calculation. A store with 1.4 times the block rate, which 22014cf keeps up with, would need 2.0. Read-backs therefore wait during a backlog, except one in 16 |
| Pause reads while any copy runs, as the old scrub did | Rejected by reasoning: with 500 ms per write and 4 blocks a second, some copy always runs. A backlog is instead a job that waits for the window, or is older than a 32nd of the retention |
| Let deferred read-backs and the scrub compete | Built. On the serial store of `TestScrubUsesOnlyTheThroughputThatCopiesLeave` the archive was 4 blocks behind, and the limit is 3. The scrub now waits for the read-backs |
| A fixed number of copies | Rejected by calculation: 64 writes that share a store of one block per 10 s all exceed the timeout of 2 minutes. The limit halves on failure or slowness, and that case ends within 1.25 times its least duration |
| Derive everything from listings | Buckets without `s3:ListBucket` worked before. Listings only settle pruned heights, and their failure errs toward "lost" |
| Conditional writes against duplicate versions | Providers differ in their support, so it would need detection. Two gateways may write a new block twice |
| Fail `/readyz` on a loss | A load balancer would remove the gateway and halt a rollup that can still derive new blocks |
| Retry failed fetches without a pause | Built first. By count, 64 jobs that each probe every server would send thousands of requests a second to a network that is recovering. Retries now wait once failures exceed 8 a second |
| The usual AWS credential chain | It probes the instance metadata address when nothing is configured. Roles need a flag |

Objects that 22014cf stored with chunk framing contain the whole block, so readers remove the framing. The size check calls them damaged, so retained ones are rewritten.

## Measurements

6 storage nodes, 6 relays and the gateway (`GOMAXPROCS=4`) on 32 shared cores at a load average of 70 to 140, with MinIO on tmpfs behind a proxy that delays each request. One run each.

| Load and store | 22014cf: behind at the end; done after | Now | Catch-up from empty | Peak memory, live; catch-up |
|---|---|---|---|---|
| 80 x 8 MiB at 32 MiB/s; PUT 500 ms, others 100 ms | 50 blocks; 28.9 s | 4; 0.9 s | 150 MiB/s | 151; 772 MiB |
| 20 x 32 MiB at 32 MiB/s; PUT 2 s, others 100 ms | 13 blocks; 27.7 s | 3; 2.6 s | 63 MiB/s | 461; 966 MiB |
| 1,500 x 2 KB at 50 a second; directory | 311 blocks; 1.1 s | 8; 0.1 s | 517 blocks/s | 44; 50 MiB |

The gateway's CPU time is the same as before, 5.4 to 5.8 s per 640 MiB. The catch-up of 32 MiB blocks is at the window's limit: 256 MiB per 3.3 s and more of latency.

The readers, on the same archives:

| Command | 80 x 8 MiB | 20 x 32 MiB | 1,500 x 2 KB |
|---|---|---|---|
| `archive verify` | 1.6 s, 997 MiB | 1.6 s, 1,117 MiB | 2.9 s, then 1.6 s |
| `archive verify --quick` | 0.5 s | 0.5 s | 2.5 s, then 0.7 s |
| `get` | 0.18 s | 0.39 s | 0.03 s |
| `get --proof` of 100 bytes; of the block | 0.19; 0.24 s | 0.41; 0.73 s | 0.04; 0.04 s |

The worst gap was `--quick` on many blocks. It reads no object, but the servers' listing verified one certificate after another, at 1.5 ms each: 8 minutes for a week of 2 s blocks.
A reply's certificates are now verified on all cores, which gave the second figures. Their CPU time is unchanged, and sweeps and scrubs pay it too. Skipping the check for hashes that the archive has was
rejected, because a forged entry could then hide the real block of its height. Listing a directory takes 16 microseconds per object (`BenchmarkListDirectory`).

## What remains

- A loss is tracked per height. If a restore replaced a block and the new one is pruned before any sweep, the old object hides that.
- Heights that were pruned unseen count as lost even if they were unused.
- Only MinIO and mocks were tested. The error codes of other providers are from memory of their documents.

## A sweep that starved a write

With a store that admits three requests per block, 3 of 120 simulated runs lost one block. The request log showed about 900 refused size checks against 400 refused writes,
and one write that lost the race for a token eleven times in a row. Halving the longest backoff left 2 losses in 200 runs. Pausing the sweep while a write is being refused left none in 400.
