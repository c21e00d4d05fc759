# Reading blocks from servers that may be down, paused or lying

## Problem

A rebuild with a third of the storage nodes crashed must take 2 s. A crashed node refuses the connection at once, but a
paused one accepts it and answers nothing, so a read that waits for one 3 s request timeout misses the target.

## Design

| Option | Assessment |
|---|---|
| Request all 32 shards and take the first 16 | Not built: it doubles the bytes of every read. |
| Request shards from their custodians directly | Not built: a large transfer from a paused node looks like a slow link for a long time. |
| Probe for 4-byte shard bitmaps, then request 16 shards from servers that answered (chosen) | One more round trip. A paused node receives no large request, and a fault-free read downloads each byte once. |

A small request is repeated elsewhere after three times the average latency, a transfer after three times the median
transfer. Timeouts only decide when a read fails. The tests apply six faults to a third of 6 and of 200 nodes in
simulated time, and require the read to end before any timeout.

Fetching the root list in parallel with the probes cut a block read from 300 ms to 200 ms at a simulated 100 ms round
trip. The first attempt shared the result through `sync.OnceValues`, whose mutex keeps a `testing/synctest` clock from
advancing, and the tests hung.

## Measurements

Whole `dasnet get` processes against 24 storage nodes and 8 relays, before the parallel root list; median and maximum of
10 runs. The 8 cores were heavily oversubscribed by other work (load average 150), so these are upper bounds. The
block was still in the servers' memory.

| A third of the storage nodes | 8 MiB block | 200-byte range |
|---|---|---|
| Running | 250 / 369 ms | 100 / 120 ms |
| Paused | 230 / 491 ms | 90 / 130 ms |
| Killed | 189 / 287 ms | 78 / 103 ms |

Rebuilding and verifying 8 MiB from 200 in-memory servers takes 31 ms in a running process (`BenchmarkFetchBlock8MiB`).
At 200 storage nodes and 64 relays, validating the network file takes 190 ms, so that is the largest remaining cost of a
new process. A `client.Reader` or a gateway pays it once.

## 404 against 503

A lasting 404 is fatal to an OP node. The first version called a height pruned if it lay below a server's oldest
record. After a loss of every disk that also holds for blocks that light nodes can still restore. Servers now report
the height that they actually pruned, and more than a third of the storage nodes must agree.

`Follow` first listed all headers, 64 at a time, so 64 uncertified ones hid every later block. Servers now filter the list.
