# The exit's quota of fetched bytes

## Problem

One Open for 32 old heights of 8 MiB makes an exit without that class fetch 64 MiB. Its only quota counted queued replies. The entry
cannot charge for this, because it knows neither the exit nor the class.

Honest nodes send the same requests, because they avoid exits that have seen their address. With 6 relays, one node in ten has no
other exit for half of the classes. Catching up on 900 blocks in 30 s then takes 80 MiB/s at each of its three exits (calculated).
With 32 relays such a node spreads one class over 20 exits, at 3 MiB/s each.

## Options

| Option | Assessment |
|---|---|
| One rate for every exit | Too low for 6 relays, or 5 GiB/s from storage nodes with 64 |
| Refuse whatever exceeds the burst | Each refusal costs an honest node budget, and counts against its entry |
| Wait for the quota in the fetching workers | One middle can occupy all 16 workers |
| Charge every job | Nodes that catch up together would each pay for one shared fetch |
| 512 MiB/s divided among the exits, reserved when a job is queued (chosen) | |

A job pays only for shards that no queued job of its block needs, and nothing for shards that the relay caches. Its block waits in the
queue for up to 5 s, which paces a catch-up, and beyond that the job is refused. One middle gets half of an exit's quota.
Jobs for the 8 newest heights are delayed but never refused, because their circuits also cover new blocks.

In `TestExitChargesMiddlesForTheShardsThatItFetches`, which scales the quota down, 24 requests caused 384 shard reads before and at
most 64 now. A client can still use up the quota through several middles, and so delay other nodes' requests for uncached classes:
exits cannot tell clients apart.
