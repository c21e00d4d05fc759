# Recovering many large blocks

## Problem

A wave held 64 MiB: two blocks, or 4 s of the large load. Each wave takes at least 8 s, most of it in the exits' hold, so P1 held for about six lost blocks.

## Roofline

By count, for one block of 32 MiB with 100,000 wallets, 200 storage nodes, 128 relays and 1 Gbit/s. A proven cell has 1,092 B.

| Step | Bytes per machine | Link time | CPU time (measured on one core) |
|---|---|---|---|
| Uploads: 700,000 cells on four hops | 24 MB per relay | 0.2 s | 5 µs per cell and check; 50 µs per onion, shared by a wave |
| A collector reads about 120,000 cells | 130 to 270 MB, on its own link | 1.1 to 2.3 s, in parallel | 1.0 s to verify, 0.13 s to decode |
| Dispersal to 328 servers | 65 MiB per storage node | 0.57 s | as for a new block |

Dispersal bounds the rate at 56 MiB/s. With about 13 s for restarts, offers, the loss check and the hold, 15 blocks need 24 s, and no design fits more than about 22 in P1's 30 s
unless a block counts as rebuilt while only its collector has it. An hour's loss takes 17 minutes.

## What a larger wave would have broken

| Found by reading | Effect with 16 blocks | Change |
|---|---|---|
| Each of 4 to 8 collectors, and two relays, chose random forwarders | Up to 10 copies of each block at every server | The header's ranking selects them, and a forwarder sends a row once |
| All collectors published at once. Servers have three decoders, and a link waits at its first row without one | Each decoder gets a part of its rows, until evictions 2 s later | Collectors publish in the order of the heights, at 56 MiB/s |
| 0.5 s after its rebuild, a relay sent the block to each relay that lacked it | 4 GB from one relay, also for a single block | It waits for the dispersal, and sends at most 128 MiB |
| Relays rebuilt 1.5 s after their release, released again after 4 s, and scattered again after 8 s | All of that for blocks that only wait their turn | A call is idle until its block is due |
| Exits filled the pool with the first uploads, and then refused the scattered cells | Nothing is released, from about 1,500 wallets per relay | Exits get 60% of the pool, and keep a uniform sample of a surplus |

## The first run on separate machines

With 50 storage nodes, 32 three-core relays and 34,500 wallets, 4 of 15 blocks were read back, after 28 to 32 s, and 75% of the wallets missed the last two new blocks. The run was overloaded before the loss,
so the newest six blocks never had enough holders. Calls began 3.3 s after the restart, and uploads ended at 8 s. The block whose log survives was rebuilt at 21 s. Three faults were ours:

- **Servers evicted decoders 30,000 times.** A download may be evicted 8 s after its first pull round. For a lost block that was long ago, so any waiting block took the decoder while its rows streamed in.
  The first data of an unavailable block now restarts its timeouts.
- **Recovered blocks overtook live ones.** Forwarders send the block first that they learned of first. That is now the time of its new broadcast.
- **Newest first was the wrong order.** The newest blocks are the likeliest to lack holders, and the others waited 3.4 s for their turns. Decoders also prefer lower heights.

## The second run

With 100 storage nodes, 64 four-core relays and 50,000 wallets, all 15 blocks were read back: the first after 18.7 s, 13 within 30 s, and the last after 33.5 s. Servers evicted 56 decoders. New blocks had a p99 of 16 s or more.

| Seconds after the restart | Step |
|---|---|
| 0 to 4 | Links, offers and the loss check |
| 5 to 9 | Uploads |
| 9 to 15 | The exits' hold, scattering and collecting |
| 15 to 33 | Dispersal of 15 recovered and 3 new blocks: 1.0 s each, against 0.57 |

The idle periods assumed 56 MiB/s, so they ended while the wave was still arriving. Relays then rebuilt blocks and pushed them, which filled their send queues and closed 255 links, and at 25 s every wallet uploaded again.
That is lateness creating work once more. Each arriving block now extends the idle period of its wave, and entries repeat no idle call.

In simulated time with links of 1 Gbit/s, 24 storage nodes and 16 relays, five recovered and two new blocks took 0.66 s of a forwarder's link each, with no eviction.

## Options

| Option | Outcome |
|---|---|
| Wallets upload fewer cells where there is a surplus (4.5 times here) | Not built. Uploads are a quarter of the time, and an entry that asks for more would name its clients more often |
| A window among collectors, by their reports | Not built. Reports cannot be verified, and a block with too few cells would hold up the others. Forwarders queue in order anyway, so only the order matters |
| Collectors serve the block before its turn | Not built. Servers would pull whole blocks from them, in no order |
| A fixed cap on an exit's cells | Not built. A producer that uploads an undecodable half of the square would dilute the honest cells with 2 GB instead of 15 |

## Small machines

`light-recovery-many` fails on 8 slow cores before any recovery starts. Its 2,000 wallets verify two certificates a second each, which takes 7.2 cores at 1.8 ms. With 4.5 cores they reached 29,000 of
140,000 verdicts, so few of them held cells of the later blocks. With shared signature checks every wallet has its cells, but the first wave still takes 108 core-seconds: 42 in wallets, 44 in relays and 22 in storage nodes.
On a saturated machine that gave the first blocks after 23 s and missed the second wave, before and after these changes alike. Key agreements are 27% of the wallets' part, and proving the cells 29%.

`large-fraud-proofs-at-rate-limit` passed on 4 shared cores, with 1.8 s for the block after the series. With 1.3 cores it missed P3, and the wallets' checks of rejection certificates were the largest cost.
The 9.4 s that one slow machine showed for that block were not reproduced.
