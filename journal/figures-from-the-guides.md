# Measurements that the guides used to hold

Each current figure now stands once, in [performance](../docs/performance.md). These were in the user guides at commit 4dfd9f83, and were not measured again.

## A wallet's traffic

| Mode | 30 days of 8 MiB every 4 s | Blocks that it samples unasked | What it gives up |
|---|---|---|---|
| Every block, the default | 12.3 GB | All | |
| `MonthlyBudget` of 5 GB | 5 GB | 39%, in 3.5 minutes of every 9 | Between sessions, what on demand gives up. `first_height` starts again with each session |
| of 1 GB | 1 GB | 8%, in 3.5 minutes of every 45 | |
| of 100 MB | 100 MB | 0.8%, in 3.5 minutes of every 7.5 hours | |
| On demand | 41 kB per request | None | It hears of no rejection unasked, keeps cells only of requested blocks, and reveals which ones it wants |

The shares are calculated from the figures below.

| With 8 MiB every 4 s | Traffic | Time to a verdict |
|---|---|---|
| Every block | 411 MB a day: 18,957 B down and 96 B up per block | |
| On demand, idle | none | |
| On demand, one block, connections included | 41 kB: 34,007 B down and 6,979 B up | 0.19 s |
| On demand, a block that no relay caches, on an idle network | 32 kB | 0.25 to 0.32 s |

The figures are from `go run -C experiments ./walletcost "$PWD/devnet/network.toml" [HEIGHT...]` against
`dasnet devnet --light 0 --relays 36 --retention 1h --data-dir devnet`, over loopback without TLS on a shared 8-core
AMD EPYC. They exclude TCP and IP headers, as do the status's `download_bytes` and `upload_bytes`.
[journal/on-demand.md](on-demand.md) has every run.

With 32 MiB every 2 s, a node downloads 31.6 kB per block, which is 15.4 KiB/s or 1.4 GB a day, and holds 6.9 kB. TCP and IP headers add about 1.2 kB.
A block takes about 2 ms of CPU time, or 30 ms in a browser.

## One op-batcher

op-batcher must send one frame at a time, because it posts concurrent ones in the order of their replies. One rollup therefore gets one frame per block, or per certification if that takes
longer than `min_block_interval`. Further rollups add their frames to the same blocks, and nothing to a light node's download: four op-batchers put 36 frames into 10 blocks.

| `min_block_interval` | Round trips | Time per frame of 1 MB | Throughput | Limit |
|---|---|---|---|---|
| 2 s, the default | None | 2.0 s | 0.5 MB/s | The interval |
| 250 ms, as on an idle devnet | None | 0.25 s | 4.0 MB/s | The interval |
| 10 ms | None | 0.08 s | 12 MB/s | op-batcher's compression, and the certification |
| 10 ms | 100 ms to the producer | 0.15 s | 6.6 MB/s | The request's round trip, and the certification |
| 10 ms | Also 100 ms between all nodes | 0.56 s | 1.8 MB/s | About five round trips: the request, the dispersal, and the two certificates |

op-batcher's default frame of 120,000 bytes gives an eighth of that. A light node downloads 13 KB for such a block and 19 KB for one of 1 to 8 MB, so a block every 2 s costs it 0.56 to 0.83 GB a day.

These runs had 6 storage nodes and 6 relays on a busy machine with 32 AMD EPYC cores. The delays are emulated without congestion control, so TCP's slow start is not included.
The scenario file sets `rate_limits` and `round_trips`, and has one block at `"30m"`:

```sh
go test -C test/altda -tags opbatcher -v -run Batcher .
go test -C test/altda -tags opbatcher -v -run BatcherOutput . -l2-blocks 400 -round-trip 100ms -devnet-flags '--blocks 1 --scenario FILE'
```

## The archive

With 4 cores and MinIO behind a delay of 500 ms per write, a gateway follows 32 MiB/s in 151 MiB of memory and catches up at 150 MiB/s
in 772 MiB. With blocks of 32 MiB and 2 s per write, it catches up at 63 MiB/s in 966 MiB. The read-back and the scrub read 10.5 MB/s with 8 MiB every 4 s.
On 4 cores, `dasnet archive verify` checks about 400 MiB or 1,000 small blocks a second, in up to 1.3 GiB of memory.

## Status and audit

On an idle devnet with 8 MiB blocks and 8 cores of an AMD EPYC, `dasnet status` takes 0.06 s with 6 storage nodes and 0.11 s with 50, and
`dasnet audit` 1.6 s and 1.8 s. A member that does not answer adds a timeout of 3 s.
