# Thousands of readers

## Problem

The large load has 2,000 readers of one namespace each behind 24 gateways, and the verdicts' p99 may rise by a tenth. Nothing had run that. The devnet now runs gateways and followers
(`followers`, `multi-machine/large-readers`), and that load and simulations of its parts showed these gaps.

| Gap | Evidence |
|---|---|
| Concurrent reads that fill the reader's link looked overdue, and were repeated | 16 reads of 2 MiB on a link of 40 MiB/s requested 5 times their bytes |
| Each client counted a shared reply against the gateway's 256 MiB, at its base64 length | 25 followers of an 11 MiB namespace need 370 MiB |
| Each awaited height had its own subscription, which verified a list of up to 64 certificates | 7.6 s of the gateway's CPU time for 100 small old blocks |
| That subscription waited 2 s at an ended epoch | 224 s for the 96 unused heights of a transition |
| An archiving gateway downloaded each block twice, and extended it three times | 1,564 MiB for 745 MiB of blocks |
| Every read chose new random servers, and a late probe round asked three times as many | One reader of two shards reached all 26 custodians, and with three regions all 206 servers |
| Replies to readers had no bound | A frame's priority acts within one link, so it cannot protect another link |

The guess that followers would multiply the servers' load was wrong: the existing cache already kept a gateway near one download per block.

## Design

**A gateway downloads ranges, until they have cost as much as the block.** Followers of 16 namespaces then cost 1.01 blocks, and no pattern of reads costs more than about two blocks per 30 s.
Always reading the whole block was rejected: it downloads the padding, and a gateway with one small namespace would pay for all. An archiving gateway does read it, once for its archiver and its clients.

**A reader keeps its servers.** It orders them by a class of the least round trip, and within a class by a random position that only a failure or an overtaken transfer changes.
Unknown servers count as near, so it explores until it has near ones. Subscriptions stay random, because they bound how long servers can withhold a block.
Relays stay the last choice, although they hold recent blocks in memory. Their CPU time is on the path of every verdict, and 24 gateways cost a storage node only 3.8 MiB per block on average.

**A server gives readers what its other traffic leaves of 64 MiB/s, and at least 8.** Links take turns, and lookups do not wait.

| Option | Result |
|---|---|
| A fixed rate | Not built. It is too low for an idle network of 6 storage nodes, or too high beside a forwarder's burst |
| Answer `busy` above the rate | Not built. The reader that retries most would win |
| Two requests wait for the rate at once | Built first. The winner was random, and a reader with one request got 16 of 72 replies beside one with 32. One waits now |
| Only the pacer of all low-priority frames | It acts only after losses, and gives each link an equal turn, so 500 readers would outweigh 327 members |

**Beyond the link quota a reader moves on.** The quota is 1,024 links, which can hold 192 MiB of buffers. A reader opens 4 links to one server process, then one per 10 s.

## Measurements

Simulated time, so these are exact.

| | Before | Now |
|---|---|---|
| Bytes requested by those 16 reads | 5.01 x | 1.00 x |
| Servers that one reader contacts in 50 reads of two shards, of 206 | 26 | 4 |
| ... in 20 reads of a whole range, with three regions | 206 | 162 with the stable order; 63 to 86 when a later round also probes only for the missing shards |
| 20 overlapping ranges of half of a 1 MiB block | 9.7 MiB | below 3.3 MiB |
| 20 slow clients of one reply that fills the budget, 4 s each | 31 s, and 503s | below 5 s |
| 96 unused heights through a gateway | 224 s | 32 s, also with processes |
| 21 old blocks from a gateway that is 1 s away | 21 s | at most 7 s |

Processes on 32 shared cores at load averages of 70 to 200. One run each, so trust the counts more than the times.

| | Before | Now |
|---|---|---|
| 84 followers at one gateway, 32 MiB every 2 s, three emulated regions: receipt to delivery, median and p99 | 455, 3,028 ms | 253, 799 ms |
| ... bytes from servers per byte of blocks | 1.11 | 1.01 |
| 1,500 followers at one gateway, 2 MiB every 2 s | | 818, 1,509 ms. They shared one process |
| 500 direct followers of 24 storage nodes: handshakes in the first 12 s, and in the next 24 s | 14,907, 21,577 | 8,479, 1,568 |
| 32 readers that flood one of 6 storage nodes during 32 MiB every 2 s | 256 MiB/s | 44 MiB/s, and no failed read |
| 100 small old blocks through a gateway: duration, and its CPU time | 3.1, 7.6 s | 0.58, 0.57 s |
| Verifying a list of 11 MiB, three runs on one core | 12.5 to 14.9 ms, 24 MB allocated | 4.4 to 4.9 ms, 1.1 MB |
| An archiving gateway with 16 followers, 48 s at 16 MiB/s: download, and CPU time | 1,564 MiB, 27 s | 786 MiB, 19 s |

That archive, on a directory, stayed within 2.4 s of the head at 16 and at 31 MiB/s, in 1.3 GiB.

With a blob of 100 B, each command took 55 to 91 ms and each route 15 to 61 ms. With 31 MiB, `get` took 0.32 s, `blob get` 0.28 s to files and 0.67 s as JSON, `blob verify` 0.75 s, and a route 0.3 to 0.5 s cold and below 0.1 s warm.

## What remains

- With Zipf popularity over the large load's shares, 84 followers read 226 MiB/s, which exceeds a gateway's link of 1 Gbit/s. The devnet therefore runs them on the gateway's machine by default.
- 800 direct followers in one process that was short of CPU time got only 31% of their blocks in time, against almost none before. Their late probes still contact every server once.
- If both servers of a subscription go silent, it waits 5 s. With a quarter silent, that is one gateway in 16.
- Lookups are bounded only by their 4 handlers. The 64 MiB/s assume a link of 1 Gbit/s, and a relay's traffic to wallets does not count against them.
- A whole-block read downloads the shards of padding, which were a quarter of it in one test.
