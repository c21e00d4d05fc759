# Standing connections for fraud notices

## Problem

A light node cannot tell an entry that conceals a fraud proof from one that is late, so P3 needs an answer from 12 random relays.
The released node dialed them when its beacons expired. At the reference load that is 9,375 dials per relay, at the moment when
the relays are already late. There are two ways to avoid those dials.

- **A, standing links.** Each node holds light links to 12 relays and polls one of them every 2.3 s. A relay pushes a 50-byte
  fraud notice on every link.
- **B, beacons and probes.** Each node holds one link, on which it receives a beacon message every 2 s. When its beacons expire,
  it sends a stateless status probe to 12 relays.

## Method

`experiments/fraudwatch` runs one relay process with `GOMAXPROCS=1`, on the product's listener, HTTP server and light link. A second
process plays that relay's share of 50,000 nodes over 64 relays, with up to 64 operations in flight, and checks every reply.

```sh
go build -C experiments -o "$PWD/fraudwatch" ./fraudwatch
sudo unshare -n sh -c 'ip link set lo up mtu 1500 gso_max_segs 1 && ./fraudwatch -design standing'
```

| Event | A: `standing`, `standing-tls` | B: `beacon-udp`, `beacon-udp-nonce`, `beacon-get`, `beacon-get-tls` |
|---|---|---|
| Start | 9,375 dials | 781 dials |
| Steady state, 20 s | 340 polls/s, 20 bytes up and 60 down | 390 beacon messages/s of 224 bytes |
| Burst: every node's beacons expire once | No message, so nothing was measured | 9,375 probes |
| Fraud notice | 9,375 notices | 781 notices |
| ... concealed by a third of the entries | The same | 781 notices and 3,125 probes |
| Failover: a third of the relays fail, so a survivor's load grows by half | 390 requests on open links | 390 dials |
| ... and later | 4,687 dials over 20 s | Nothing |
| A third of the nodes wake up | 3,125 dials | 260 dials |

A dial includes the first request and its reply. A probe returns 124 bytes, with an Ed25519 signature. The relay reuses one signature
for a second, which requires a clock in the node. In the "nonce" variant it signs every reply instead. Each GET opens a connection,
since a kept one would be design A. TLS is version 1.3 with X25519MLKEM768 and one P-256 certificate, without resumption. The TLS
columns apply it to the links too: they describe a network in which every node is a browser.

## Results

The machine was an 8-core AMD EPYC VM with a load average of 18 to 190 from other work. Wall times are therefore meaningless and
omitted, and an idle machine would need less CPU time. Each figure is the median of three runs.

Relay CPU time in ms, user plus system, with the range:

| Event | A | B, UDP | B, UDP with nonce | B, GET | A, TLS | B, GET, TLS |
|---|---|---|---|---|---|---|
| Start | 2,894 (2,807 to 2,944) | 210 (204 to 232) | 216 (208 to 247) | 235 (216 to 261) | 7,476 (6,595 to 7,531) | 603 (552 to 649) |
| Steady state, 20 s | 471 (436 to 547) | 168 (159 to 178) | 168 (138 to 174) | 153 (145 to 173) | 479 (460 to 584) | 175 (162 to 183) |
| Burst | none | 111 (92 to 115) | 446 (441 to 578) | 840 (649 to 901) | none | 5,300 (4,714 to 5,960) |
| Fraud notice | 160 (150 to 231) | 16 (13 to 19) | 19 (18 to 26) | 13 (12 to 23) | 176 (150 to 249) | 15 (15 to 16) |
| ... concealed | 160 (150 to 231) | 46 (45 to 57) | 185 (153 to 203) | 262 (228 to 408) | 176 (150 to 249) | 1,815 (1,600 to 2,114) |
| Failover | 9 (9 to 10) | 151 (96 to 159) | 125 (112 to 149) | 104 (100 to 114) | 13 (10 to 14) | 276 (274 to 287) |
| ... and later | 2,791 (2,691 to 2,929) | none | none | none | 5,195 (4,742 to 5,512) | none |
| Wake-up | 982 (833 to 1,021) | 83 (76 to 113) | 78 (66 to 104) | 65 (65 to 79) | 2,239 (2,150 to 2,403) | 184 (172 to 199) |
| One garbage collection | 53 (52 to 64) | 7 (6 to 8) | 6 (5 to 10) | 5 (5 to 7) | 83 (77 to 110) | 9 (7 to 15) |

Packets, both directions together, in thousands:

| Event | A | B, UDP | B, UDP with nonce | B, GET | A, TLS | B, GET, TLS |
|---|---|---|---|---|---|---|
| Start | 94.8 | 8.0 | 7.8 | 7.9 | 181.8 | 15.4 |
| Steady state, 20 s | 20.6 | 15.6 | 15.6 | 15.6 | 22.6 | 15.6 |
| Burst | none | 18.8 | 18.8 | 93.8 | none | 197.1 |
| Fraud notice | 18.8 | 1.6 | 1.6 | 1.6 | 18.8 | 1.6 |
| ... concealed | 18.8 | 7.8 | 7.8 | 32.8 | 18.8 | 67.2 |
| Failover | 1.2 | 4.1 | 4.0 | 3.9 | 1.2 | 7.6 |
| ... and later | 46.9 | none | none | none | 86.2 | none |
| Wake-up | 31.6 | 2.6 | 2.7 | 2.6 | 60.1 | 5.0 |

Resident memory of the relay process in MiB, at the end of the event:

| Event | A | B, UDP | B, UDP with nonce | B, GET | A, TLS | B, GET, TLS |
|---|---|---|---|---|---|---|
| Steady state | 108 | 24 | 23 | 23 | 233 | 34 |
| Burst (A: steady state) | 108 | 22 | 22 | 25 | 233 | 40 |
| Fraud notice | 105 | 22 | 23 | 25 | 216 | 40 |
| Wake-up | 110 | 23 | 23 | 24 | 237 | 37 |
| Failover, with the later dials | 139 | 27 | 27 | 27 | 319 | 42 |

The kernel holds another 3.9 KB per socket (the sum of its object sizes in `/proc/slabinfo`): 35 MiB for A and 3 MiB for B.

Refusing 9,375 dials with HTTP 503 took 1.0 s (0.9 to 1.1), a third of the cost of accepting them. With TLS it took 5.5 s (5.2 to 6.2),
three quarters of that cost, because the TLS handshake comes first. Admission protects a relay that terminates TLS very little.

## Where each design wins

**B with datagrams is the cheaper design for the relay, and by a wide margin.** It needs a third of A's CPU time in the steady state,
a twelfth in a start or a wake-up, a tenth for a notice, and under a quarter of the memory. Its response to a burst, the case that A
exists for, costs only 0.1 s. Over a whole failover it also wins, 0.15 s against 2.8 s, because A must replace its idle links. After a
wake-up, a node of design A lacks the full guarantee until its twelfth dial has finished. B also shows a node's address to one relay
in normal operation, where A shows it to 12.

**A wins in three respects.**

- Lateness creates no work. B's burst row is one round of probes, and it repeats while the beacons stay expired.
- A browser can send no UDP datagram, and an HTTPS page no plain GET. If all nodes are browsers, one round of B's probes takes 5.3 s of
  a one-core relay that is already late, against P3's 10 s. That is the dial storm again, at 0.57 s per tenth of the nodes. A's
  notice takes 0.18 s with TLS.
- The part of a failover that delays verdicts costs 9 ms instead of 104 to 276 ms, and one round trip instead of at least three.

A was chosen before these measurements. Its case rests on those three points, and on needing no beacons, tokens, clock estimation
or second transport; it does not rest on total cost. Its expensive events,
the start, the wake-up and the replacement, can be paced. Pacing has its own price: a dial cost 0.31 ms in a saturated relay and
0.60 ms when dials were spread over 20 s.

**Not measured.** Sample traffic, circuits and the download of the proof, which both designs share. B's exchange of beacons between
relays and its signed beacons, whose omission favours B. TLS resumption or a CDN in front of the GET, whose omission favours A.
Datagram loss: 64 probes in flight never overflow the receive buffer, but 9,375 at once would. Each event ran without the steady
traffic. On loopback, the sender of a packet also pays for its delivery.

## Making a link small

One end of an idle link, with a goroutine blocked in `Read`. The heap figure is the mean of both ends, and includes the socket, the
goroutine's descriptor and the benchmark's own bookkeeping. Times are CPU time for both ends, the median of five alternating runs.

```sh
go test -run '^$' -bench IdleConnection/loop -benchtime 1x ./internal/transport/lightlink  # also /new-goroutine and /tls
go test -run '^$' -bench 'RoundTrip|Downlink|Dial' -benchtime 3000x -cpu 1 ./internal/transport/lightlink
```

| Version | Heap, B | Stack in a read loop, B | Stack with a new goroutine per `Read`, B | Handshake, µs | 20 B and 60 B round trip, µs | 19 KB message, µs |
|---|---|---|---|---|---|---|
| coder/websocket, dialed through `http.Transport` | 9,637 | 4,100 | not measured | 517 (444 to 612) | 18 (16 to 20) | 24 (23 to 27) |
| gobwas/ws, a 256-byte read buffer, a pooled frame parser | 3,613 | 2,134 | 2,064 | 476 (383 to 530) | 19 (14 to 21) | 27 (20 to 33) |
| The same, with expanded AES keys behind weak pointers (kept) | 2,156 | 4,100 | 2,044 | 436 (397 to 481) | 19 (16 to 20) | 27 (24 to 35) |
| The same over TLS | 9,187 | | 4,112 | | | |

- The time of a message did not improve; the ranges overlap. A frame of up to 256 bytes takes one successful read, and Go's poller
  adds one that returns `EAGAIN` before it blocks.
- A handshake has three X25519 operations per end, the minimum for Noise NK, and had them before. They take about 0.25 ms together,
  so no large gain was left.
- A weak pointer frees an idle link's AES tables at the next garbage collection, and the next message rebuilds them in 1.2 µs. That
  call is deep enough to double a 2 KB stack, which the runtime never shrinks again. For a read loop that does nothing with its
  messages, the change is thus a loss of 0.5 KB. It gains 1.5 KB for a loop that needs 4 KB anyway, and for a new goroutine per `Read`.
- Resident memory is more than live memory. In the experiment's relay a link has 2.1 KB of live heap and a 4 KB stack, and adds
  10 KiB to the process, or 24 KiB with TLS. At that rate, both ends of 600,000 plain links and their sockets need about 16 GiB.
- TLS misses the aim of a few KB. `crypto/tls` has no way to release the buffers of an idle connection.
- gobwas/ws has no proxy support. The link now sends `CONNECT` with `net/http`, and uses `golang.org/x/net/proxy` for SOCKS5.
- The digest of a roster of 200 and 64 takes 71 µs, so a `Dialer` computes it once for all its dials.

## In a whole network

With four-core relays and 50,000 nodes, a proof that 21 entries hid in a burst reached the last node after 6.6 and 8.3 s, at a 4 s interval.
Killing a third of the relays caused 30,000 dials within six blocks, against about 90,000 at commit 680bb75.

The costs showed too. Start-up on one 32-core machine takes 60 s instead of 25. A colluding relay can send a forged proof to 9,400
connections instead of 780: in `bad-encoding` that is about 11 GB at once, and it starts the overload of that machine.
