# Following the head, and sharing a gateway's reads

## Problem

A follower asked two random servers every 200 ms, so it soon had a link to every server. A server keeps 256 links to readers, so more followers than that evicted each other,
and the servers spent their time on handshakes. And a gateway downloaded and rebuilt a block once per reader.

## Design

A follower keeps one waiting request at each of two servers. The wait alone would not have ended the handshakes. Staying with the same two servers does, and the wait removes the polling delay and most requests.

| Option | Result |
|---|---|
| Wait inside the request's handler | Four followers would occupy all handlers for readers. `RequestOptions.Wait` runs before a handler is taken, for one request per link |
| Messages pushed by the server | Links of readers carry only requests, and a push needs its own flow control. A waiting request reuses the quotas |
| Answer at any change of the head | Built first. The slower of the two servers then answers with the block that the follower already has, and only one server stays watched. A server now waits for a block above the requested height |
| Keep the server that answers first | All followers would gather at the fastest servers and exceed their links. The older one is replaced every 15 s, which also bounds how long two dishonest servers can withhold a block |
| A signal from the ledger | Not built. One waiting request per server reads the local head every 20 ms, which adds 10 ms on average and needs no change of the ledger |
| Cache a block only from its second read | It keeps a derivation from filling the cache, but downloads every shared block twice. The cache instead has a lifetime of 30 s |

## Measurements

6 storage nodes and 6 relays on 32 shared cores at a load average near 150. One run each.

| | 22014cf | Now |
|---|---|---|
| 500 followers for 30 s, a block every 2 s: handshakes | 71,848 | 1,501, of which 1,000 at the start |
| ... CPU time of the storage nodes | 44.6 s | 6.5 s |
| ... delay after the first follower, median and p99 | 306, 948 ms | 97, 452 ms |
| 80 readers of one 8 MiB block at a gateway: duration | 2.02 s | 0.64 s |
| ... CPU time of the storage nodes, and of the gateway | 1.59, 3.46 s | 0.05, 0.68 s |

The followers shared one process of 6 cores, and each verified every certificate, so their delays include that queue.

**Cost.** At 50 small blocks a second, an archiving gateway used 9.8 s of CPU time instead of 6.4 s, probably because it now makes a request per block. It was 1 block behind instead of 8.

## What remains

Reading a block still contacts many servers, so hundreds of direct readers of blocks still exceed the links. Each HTTP reader of a cached block counts with its whole length against the gateway's 256 MiB of replies.
Reads have no bounded share of a server's link.

[readers.md](readers.md) addresses all three.
