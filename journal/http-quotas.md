# Quotas and deadlines on HTTP ports

Figures are single runs with 6 storage nodes and 6 relays as processes, on 8 busy cores.

## Memory before authentication

`net/http` allows 1 MB of header lines, and stores short ones in a map at many times their size.

| Input on a relay's light port, in this order | Peak memory, 680bb75 | Now |
|---|---|---|
| Idle | 75 MiB | 74 MiB |
| 100 unfinished heads of 1 MB | 447 MiB | 93 MiB |
| 900 unfinished heads of 8 KB | 985 MiB | 216 MiB |

The second attack shows that the 8 KiB limit alone is not enough: each such head costs about 200 KB, and the port admits 16,000
connections. So at most 512 connections may be outside a handler.

| Choice | Rejected alternative |
|---|---|
| Count a connection whenever no handler runs on it | Counting until its head is read misses a complete head whose declared body never comes, and a second request on an idle connection |
| At the bound, stop accepting until the oldest is 2 s old, then close it | Closing the oldest at once loses honest clients when the accept loop outruns them in a mass wake-up. Refusing the newest lets 512 silent connections close the port |
| A public address gets 128 of those, and an eighth of all connections | A small fixed quota fails behind carrier NAT |
| Private and loopback addresses are exempt | Trusting `X-Forwarded-For` needs configuration, and would bring light nodes' addresses into a relay that its proxy hides them from |

Five public addresses can still fill the 512 and slow accepting to 256 connections per second. Eight can fill the port.

## Stalled clients

| Input | 680bb75 | Now |
|---|---|---|
| 8 uploads declare 32 MiB and send nothing; another submits | 503 | 200 after 0.9 s |
| 16 gateway clients request 32 MiB and never read; another reads | 503 after 30 s | 200 after 3.0 s |

Reserving memory as bytes arrive would fix uploads, but adds buffer copies to every block and does nothing for the gateway. A
minimum rate for everyone would fail slow links on an idle server. Both now share one budget: a request that waits for
memory aborts transfers below 32 KiB/s, longest stalled first, and only as many as it needs. Otherwise only a minute without
a byte ends a transfer. Eight clients that each sustain 32 KiB/s can still hold the budget.

## A read over a slow link

Each shard request had 3 s plus its size at 24 KiB/s, 24 s for an 8 MiB block. On 2 Mbit/s, sixteen concurrent shards
take 34 s, so all timed out together on every attempt.

| Option | Assessment |
|---|---|
| Multiply the timeout by the number of transfers | A dead network takes 6 minutes to report |
| Restart the timeout on any byte | A server that sends one byte per second holds the read forever |
| Stop the timeouts while the whole read receives 24 KiB/s (chosen) | A byte buys 1/24,576 s, and no credit accumulates |

Links report progress per 64 KiB record, and a shard of a 1 MiB block is one record, so sixteen of them can arrive together
after a long apparent silence. A reader's timeout therefore allows for 512 KiB that is received but not yet reported.
