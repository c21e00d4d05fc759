# Transport: a full mesh of TCP links

## Problem

Two-hop dispersal needs a link between every pair of servers: 34,980 for 265. Each is one TCP connection with Noise records and two
priorities, so a certificate can overtake queued rows. No other transport (QUIC, TLS) was built or measured.

The first run of 200 storage nodes and 64 relays on 8 shared cores used 18 core-seconds per 64 KiB block and had a p99 of 28 s. In a
`perf` profile of the storage nodes, 39% of the samples were in the kernel's scheduler, 37% under Go's monitor thread (`sysmon`), and 13%
under keepalive writes (the shares overlap). Wakeups were the cost, not bytes.

## Changes

Core-seconds per block of all storage nodes and relays, one run each. The machine ran other work, and the same binary varied from
1.57 to 2.15, so compare only within a row.

    dasnet devnet --storage 48 --relays 16 --light 30 --block-size 64KiB --blocks 4

| Change | Without | With | Kept |
|---|---|---|---|
| Socket reads and writes as raw system calls, which do not wake `sysmon` | 2.11 | 1.57 | yes |
| That, keepalives every 20 s from one wakeup instead of every 5 s per link, and 24 concurrent dials | 2.95 | 2.15 | yes |
| 1 ms of timer slack, to slow `sysmon` | 1.57 | 1.57 | no |
| `GOMAXPROCS=1` instead of 2 | 1.57 | 1.79 | no |

With 13 storage nodes, raw system calls alone gave 0.27 against 0.31. The keepalive change was not measured alone, and the
binaries of the second row also differ by a few unrelated commits. At 200 + 64, the
kept changes gave 10.9 core-seconds per block and a worst block of 1.5 s, under a different background load than the first run.

A silent peer is now detected after 60 s instead of 20 s. `TCP_USER_TIMEOUT` still closes a link with unacknowledged data after 20 s.

A wrong guess: that duplicate dials caused the slow start of 265 processes. With the dial limit, start-up took 192 and 234 core-seconds,
against 214 without. The limit stays because it bounds concurrent handshakes, but it has no measured gain.

## Memory

A server keeps 60 s of blocks, 120 MiB at the reference load, and Go's default collector target lets garbage grow to match.

    dasnet devnet --storage 6 --relays 6 --light 10 --blocks 26

| Peak resident MiB | Storage | Relay | Producer |
|---|---|---|---|
| `GOGC=100` | 307 | 323 | 270 |
| target of 25%, with 32 MiB of ballast | 238 | 284 | 161 |

CPU was equal (1.19 against 1.25 core-seconds per block). Without the ballast, the small heaps of a 64 KiB run spent a tenth of their
CPU time in the collector.
