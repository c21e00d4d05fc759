# Roofline of a relay

One of 64 relays with 780 subscribers and 9,400 connections, on one core, per 8 MiB block. Counts are calculated from the protocol, with
15 MB of replies per hop. Limits use 2 GB/s for AES-GCM, 1.5 GB/s for ChaCha20, 5 GB/s for a copy and 5 us per system call or wake-up.

| | No fault | Limit, ms | With a third of the relays down |
|---|---|---|---|
| Bytes received; sent | 40; 45 MB | | 53; 67 MB |
| Verifying the block | one decode | 14 | the same |
| Link cipher passes | 85 MB | 43 | 120 MB |
| Circuit cipher passes, as exit and middle | 30 MB | 20 | 45 MB |
| Copies: 3 per received byte, 3 per sent one | 255 MB | 51 | 360 MB |
| Writes: subscribers, reply frames, heartbeats | 780, 126, 504 | 7 | 1,160, 84, 336 |
| Reads and wake-ups | about 3,000 | 15 | about 3,000 |
| Layers of renewals, at 0.1 ms | 390 | 39 | 580, and once 13,000 with spare keys |
| Packets of 1,448 bytes | 59,000 | with segmentation offload, 0 | 83,000 |
| Total | | 190 | about 270 |

Measured: 0.50 s per relay and block on the shared 32-core machine, and 1.0 s on a four-core machine behind a user-space tunnel. That is
2.6 and 5 times the limit. The replies and renewals alone have a limit of about 0.2 ms per light node, which is the whole budget for 20,000 nodes
per core, so that target needs fewer passes per sample. Neither that nor overlapping the three hops was attempted.

## A burst on 8 cores

Five blocks at once, with 21 relays and 11,000 light nodes, saturated all cores for 14 s, and 50% of that time was the kernel's. A fault-free block
costs that machine about 12 core-seconds, so the five alone need 7.5 s, and further blocks arrive meanwhile. Each relay also grows by about 150 MiB,
because every hop holds all five blocks at once. The largest items in a relay's profile were system calls, `memmove` and the first writes to new
buffers. A window of one or two blocks per exit would bound that memory, and is the next thing to try.
