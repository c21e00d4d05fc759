# A recovery beside new blocks

## Problem

At [the large load](large-load.md#what-stands-in-the-way), the first of 15 lost blocks was read after 18 s and the last after 31.9 s. Three new blocks took 15.6 s, and a fourth got no certificate.
The suspects were the forwarders' order, the producer's window, and 1.6 million dials.

## New blocks

`TestWave` runs real replicas on emulated links, in simulated time and without CPU time. Two collectors publish each of 15 blocks of 32 MiB, and four new ones follow from 2 s on, one every 2 s.
The links need 0.57 s per block at 1 Gbit/s, so 10.8 s for all.

    cd experiments
    go test ./forwarding -v -run Wave -storage 16 -relays 10 -block-mib 32 -lost 15 -steady 4

| One run each; until the last server has it | The worst new block | The last recovered one | Evicted decoders | Pulled |
|---|---|---|---|---|
| Before | 28.0 s | 33.2 s | 5,752 | 9,034 MiB |
| 1. An offered certificate marks a block as recovered | 3.4 s | 12.0 s | 0 | 50 MiB |
| 2. And forwarders send new blocks first | 1.2 s | 11.8 s | 0 | 80 MiB |
| The same with `-mbit 650 -storage 12 -relays 7` | 9.6 s | 20.3 s | 0 | 827 MiB |
| 3. And overtaken blocks do not stall; a reserve for new rows | 1.8 s | 17.0 s | 1 | 125 MiB |

1. **The earlier cure never ran after a total loss.** [Rows are buffered](forwarding.md#recovered-blocks) while a recovered block is involved, and a server recognized one by the certificate in its ledger.
   That simulation had kept the ledgers. After their loss the certificate is only an offer, so links waited for decoders whose rows lay behind the waiting ones.
2. **A new block waited behind the whole backlog,** because forwarders sent blocks in the order in which they arrived. Recovered blocks now come last, by height. The rate limits bound what can overtake them.
3. **An overtaken block counted as stalled,** and was pulled. The rows that forwarders send ahead of it now postpone that, as those of lower heights do for a new block.
   Recovered rows may fill two thirds of the buffers and are dropped beyond that, so they never hold up a link. They no longer count against a relay's credit, which would stop the producer.

The producer's window was not involved.

## The fixed part

It was mostly timers, so a small devnet shows it: 24 storage nodes, 32 relays, 1,000 light nodes with 30% churn, 15 blocks of 128 KiB, and the round trips of the large load.
One run each on 8 cores, with temporary log lines. Times are medians, in seconds from the first server's start.

| | Before | 4. One survey before a fetch | 5. And an offer starts the job |
|---|---|---|---|
| Servers run | 0.2 | 0.3 | 0.7 |
| They have the offers | 1.6 | 1.5 | 2.1 |
| Storage nodes queue the blocks | 3.4 | 3.3 | 2.1 |
| Relays are called | 3.8 | 3.8 | 2.7 |
| Calls open; the last | 6.4; 7.3 | 4.4; 4.7 | 3.4; 3.9 |
| Exits have the uploads; the last | 9.1; 10.9 | 6.6; 8.3 | 5.5; 7.0 |
| Exits scatter | 12.8 | 10.1 | 8.9 |
| Collectors have the block | 14.1 | 11.4 | 10.0 |
| The last block is read | 16.3 | 13.9 | 12.2 |
| Calls per entry | 2.9 | 1 | 1 |

4. **A relay tried to fetch each block before it opened the call, two at a time.** The calls of a wave opened over 3 s, and an entry waits only 1 s for them.
   So each light node was called three times, and sealed three sets of onions. A relay now asks all servers for their shards at once, for all blocks, and fetches only if the claims would suffice.
   That is more evidence than before, when a fetch gave up after 32 servers. A false claim or a silent server costs the 3 s that every wave paid.
5. **A storage node waited 2 s for a download to fail.** A timeout is [no evidence of loss](recovery-needs-evidence.md) anyway, and the collector and every relay check for themselves.
   A round now waits up to 2 s for links to a quorum instead, because a node with few links would rank itself as a collector.

What remains is 1.4 s until the first light nodes have reconnected, 1.8 s for offers and two checks on the way to them, and 3 s for uploads over three hops.
The exits' hold takes 2 s from the last upload, and scattering and collecting 1.1 s. P5 needs the last two.

## Busy machines

All runs here are single ones on 8 cores of a shared machine, whose load varied between them.

**Earlier calls weakened P5.** The exits' hold ended 16 s after the first cell, which was now over 2 s earlier. On a saturated machine `linkability-recovery-many` reached that limit, and the guesser named
uploaders at 1.20 times chance, too close to exclude 1.25. The limit is now 18 s, and an entry's repeat waits 2 s longer too. The next saturated run reached the limit again, and scored 1.10 with a rebuild in 26.2 s.

**A long hold multiplied the collectors.** They double every 7 s, so in a slow run of `light-recovery-many` storage nodes collected 447 times for 70 blocks. The first wave took from 16 to 26 s, and the second was lost.
A collector that joins during the hold now gives the earlier ones 3 s. The next run, on a less busy machine, collected 137 times, where the takeover would have made it 280, and took 20.4 s.
A block that needs 3 s or more for its collection and its turn has no such wait, because two silent collectors would then cost it P1.
The scenario still needed [two waves in series](many-small-blocks.md), and misses P1 if its wallets get too few cores.

## On separate machines

One run with 75 storage nodes, 48 relays and 38,000 wallets, without AVX-512. All four new blocks were certified, after 2.6 to 5.2 s, and their p99 was 7.8 to 11.7 s. **P1 was still missed:**
the first block was read after 16.0 s, and 2 of 15 after 31.1 and 31.2 s.

| Seconds after the restart | Step |
|---|---|
| 1.7 | Collectors call |
| 2 to 6 | Uploads |
| 6 to 12 | The hold, scattering and collecting |
| 12 to 29 | Dispersal of 15 recovered and 4 new blocks: 0.85 s each, against 0.57 |
| Up to 31.2 | The last reads |

Storage nodes were idle for 13% of the dispersal, and the busiest for 1%. At this size 60 collections fall on 75 nodes instead of 200, and one node with four finished its last after 28.8 s.
A verification took 0.65 s on average, and slow nodes dropped 15,698 recovered rows. Two changes followed, which have tests but no measurement:

- Blocks that waited for a decoder were served by height, so a new one came after every buffered block of the wave. It now comes first.
- A collector extended the block again, for its cache, before it sent the first row. It now sends first.

## Dials

They were a wrong guess. 130,000 light nodes, with the replaced ones, need 12 connections each: 1.56 million dials. A node uploads through its first connection, and the other eleven [yield when relays are slow](bugs/yield-after-a-total-loss.md).
At 0.7 ms each they are 1.1 s of the 1,000 cores of wallets and relays. Postponing them regardless would let an entry conceal a fraud.

## A recovered block looked like a reused height

A light node that joined just before the loss holds no block, and starts above the old head. Its entry then announced recovered blocks below that height, while all relays reported a low head. That is
the sign of [a restore that reuses heights](bugs/wallets-ignore-reused-heights.md), so the node left its entry and sampled the whole wave. It now remembers the blocks that its entry has called for.
A node that subscribes between the end of a call and that block's certificate still does the extra work.

## Not built

| Option | Why not |
|---|---|
| Collectors pace themselves by the blocks that arrive | With links at 65% of the assumed rate, the backlog stayed in the forwarders' queues, and the wave took 17.0 s against a limit of about 16.5 s |
| Fewer parity rows for a recovered block | It has no repair by a producer, so silent forwarders would cause pulls. The gain is at most a fifth |
| Relays get a wave after all storage nodes | Storage nodes would have the last block about 4 s earlier, by count, which makes this the next thing to try. But a relay takes a late block for a withheld one, and rebuilds it or releases more cells |
| Waves of 128 small blocks | It would fit `light-recovery-many` into one. An entry's uploads for 64 blocks already exceed its queue if they arrive at once |
