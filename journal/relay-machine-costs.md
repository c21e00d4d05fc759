# What a one-core relay's machine spends its time on

## Problem

With 780 light nodes each, one-core relays collapsed while only 14% of the core ran user code (`multi-machine.md`). Byte
and cryptography counts did not explain that, so this page measures the whole machine.

The machines are one-core virtual machines whose traffic passes through a user-space tunnel, with an MTU of 60,000. Their
speeds differ by up to a factor of 2. Times come from `/proc/stat` and `/proc/PID/stat`, and packets from the tunnel's
interface. Every figure is from a single run.

## Cost of one operation

A plain Go program made 780 operations per second (300 dials, or 16 MiB) for 4 s, either back to back or evenly spaced.
Each range covers two machines, and the TCP rows also 1 and 60 peer machines.

| Operation | In a burst | Evenly spaced |
|---|---|---|
| Send 100 B over TCP, and receive its ACK | 42 to 71 µs | 317 to 417 µs |
| Receive 100 B over TCP, and send its ACK | 29 to 90 µs | 311 to 410 µs |
| Send 100 B over UDP | 10 to 38 µs | 272 to 283 µs |
| Receive 100 B over UDP | 17 to 29 µs | 218 to 272 µs |
| One ACK, as TCP minus UDP with one peer | 8 to 33 µs | 45 to 125 µs |
| Send 20 KB to one of 780 sockets on 60 peers | 83 to 176 µs | |
| Send 1 MiB; receive 1 MiB | | 7 to 12 ms; 12 to 15 ms |
| Refuse a dial by a reset; by closing; by HTTP 503 | | 0.5 ms; 1.0 ms; 1.3 to 1.4 ms |

An isolated packet costs about six times as much as one in a burst: it causes 14 context switches instead of 2. A spinning
process on two other machines lost similar times, so this is capacity and not an artifact of idle accounting. Sending to
60 peers instead of one changes the cost of a small packet by about 10%. Only a received burst is cheaper from one peer.

## A relay

Commit 5f0a281 with 64 relays, 12 storage nodes and eight 8-core machines of light nodes. Each row is the mean of 60
relays, in percent of the core. Kernel time includes the processes' system time and interrupts.

| Load | Busy | User | Kernel | Steal | Relay process | Tunnel process | Packets/s in, out | KiB/s in, out |
|---|---|---|---|---|---|---|---|---|
| No clients | 10 | 3 | 8 | 1 | 2 | 4 | 311, 310 | 39, 38 |
| 390 idle clients | 28 | 9 | 18 | 2 | 11 | 7 | 656, 568 | 58, 272 |
| 780 idle clients | 38 | 11 | 24 | 4 | 14 | 10 | 1,049, 870 | 82, 533 |
| 390 clients, 8 MiB per 12 s | 31 | 9 | 20 | 3 | 11 | 8 | 829, 756 | 2,212, 2,106 |
| 390 clients, 8 MiB per 4 s | 38 | 12 | 24 | 4 | 13 | 10 | 1,064, 986 | 6,380, 5,676 |
| 9 joins per second, from 390 to 780 | 69 | 23 | 34 | 12 | 23 | 16 | 2,161, 2,057 | 674, 976 |
| 780 clients, 8 MiB per 12 s (storm) | 97 | 33 | 38 | 26 | 32 | 19 | 3,544, 3,451 | 5,232, 5,950 |
| 780 clients, 8 MiB per 4 s (storm) | 100 | 30 | 42 | 28 | 30 | 20 | 4,330, 3,693 | 14,150, 13,196 |

- With 780 idle clients the machines range from 23% to 62%, and every light node depends on the slowest.
- One join costs the relays 33 to 38 ms and about 105 packets each way, so a core admits some 20 per second.
- With 390 clients every verdict was "available", with a p99 of 1.7 to 1.8 s at the 4 s interval. With 780 the first block
  started a storm. Relays were saturated after 1 s, dials began after 3 s, and the accept queue of 4,096 overflowed only
  after more than 30 s. Dials thus sustain a storm but did not start this one. The light nodes' machines saturated in the
  same second, so this run does not show whether the relays alone would have held.
- A relay retransmitted at most 11 segments per second before the storm, all tail loss probes, and 14 to 50 during it. The
  SYN backlog is 256, with SYN cookies.

## Conclusion

A relay has to save wake-ups before bytes: send periodic messages and circuit requests to all peers at one instant, and
never answer lateness with new circuits.

## After the first storm fixes

Commit 575dc61 has dial backoff, paced frames, aligned beacons and cheaper key agreement; this run does not separate their
gains. It had 18 storage nodes, 780 clients per relay on twelve 8-core machines, and 8 MiB every 4 s.

| Phase | Relay busy | Packets/s in, out | Result |
|---|---|---|---|
| All 50,000 nodes join at once, first 5 s | 93% | 2,382, 2,185 | Back at the idle load within 10 s |
| Idle | 33% | 790, 620 | |
| Blocks 4 to 8 | 49% | 1,242, 1,058 | All available, p99 1.9 to 2.3 s, after 3.7, 3.0 and 2.6 s on blocks 1 to 3 |
| A third of the storage nodes loses power and restarts | 48% | 1,257, 1,108 | All available, p99 2.6 s at most |
| 21 relays and 6 storage nodes partitioned, 10 to 16 s later | 99% | 3,145, 3,151 | **Collapse**: 23%, 21%, 8% and 0% available; no recovery 15 s after the heal |

In the partition the remaining relays saturated while each accepted only 7 to 13 dials per second and the light nodes'
machines were about 40% busy. The dial storm, up to 552 per second and relay, began some 17 s after the partition.
