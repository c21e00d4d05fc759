# Rejections at the large load

## The problem

`large-promises` violated P3 on separate machines ([the run](large-load.md)). All storage nodes collude there, so no rejection certificate can form, and every wallet needs the proof of 206 KB.

| Seconds | Until a relay could decode | From then: half of the wallets | The last |
|---|---|---|---|
| Honest entries | 5.3 | 2.0 | 11.3 |
| Silent entries | 1.5 | | 8.0 |
| In a backlog | 7.1 | 3.3 | 9.1 |

The limit of the last column is about 2.4 s: 0.5 s between relays, 1.4 s of an entry's link for 780 proofs, and the honest blocks of that time.
That run recorded nothing between the first decoder and the wallets. The phase table now has the times at which relays obtain the proof and the certificate.

## Three models

| Model | What is real | What it lacks |
|---|---|---|
| A devnet with 18 relays, 702 wallets and three regions. A temporary patch fixed the pacer at 1 Gbit/s, charged it 20 times for samples and proofs, and set windows of 1 MiB | All code, and the attack | Congestion control and losses. Its machine was often saturated, so only differences between stages count |
| `TestFleetOfTheLargeLoadRejectsInTimeWithoutDuplicateProofs`: 128 relays, with a tenth of the wallets and of each link | The wallets' schedule of requests | Losses. The times of notices are inputs |
| The bottleneck in the pacer's tests: 1 Gbit/s with a queue of 80 ms | The pacer | TCP's backoff: it repeats a lost packet after one round trip |

With the old code the first two match the measured median, at 1.3 to 2.1 s, but their last wallet follows after 1.9 to 3.5 s in an unsaturated run, and not 11. So no rule of the protocol explains the tail, and I looked for losses.

## The causes

**The pacer's rate held only for short bursts.** A relay sends 24 MB at a time, and the bottleneck's queue absorbs the excess of such a burst. In the model the rate settles at 160 to 190 MB/s on a link of 125.
The proofs are 161 MB, on connections whose losses the pacer does not read, so it even took their backlog as a reason for 245 MB/s. It dropped 45% of their packets.
From a proof's first write until the backlog has drained, the rate is now at most the highest that the uplink has delivered, or 1 Gbit/s. Nothing is dropped, and the burst takes as long as before.

**The finder overflowed its link too.** Proofs between servers have high priority and bypass the pacer, and 327 servers asked the finder for 67 MB while its subscribers filled its link.
If the block has a storage certificate, the finder no longer notifies all storage nodes, and reserves the relays' 26 MB in its pacer. This is calculated, and was not measured by itself.

**The window of a link was 1 MiB.** That is its share among 328 servers, so one relay needed 18 round trips for the block. A producer's messages now have at least 8 MiB.
In the devnet, the time from a distant relay's first row to its last fell from 1.8 to 3.3 s to 0.5 to 1.8 s. A real connection gains less: Linux's default send buffer holds 4 MiB.

**The wallets' and relays' schedules** were sized for one core and a proof of 108 KB. Seconds from the first proof to the last rejection in the second model, each column adding one change:

| Colluding third | Before | One request per proof | Notices at 2,000 per second and core | A span of 3 s instead of 4 |
|---|---|---|---|---|
| None | 2.7 (half 1.8) | 2.5 (1.3) | 2.4 (1.2) | 2.6 (1.2) |
| None, at twice the block rate | 3.5 (2.1) | 2.7 (1.3) | 2.4 (1.2) | 2.6 (1.2) |
| Silent | 5.5 | 5.3 | 4.1 | 4.0 |
| Announces the proof just before honest relays, and sends nothing | 6.6 | 6.3 | 5.8 | 5.1 |
| Sends all but its last part | 8.9 | 6.6 | 6.6 | 5.6 |
| The same at twice the block rate | 9.3 | 6.9 | 6.9 | 6.4 |

The first three columns had a quarter of the wallets and the last a tenth, which by itself adds up to 0.2 s. A wallet downloads 1.00 to 1.06 copies in all of them.
The cost is that proofs now take the link in one piece: a hop of an honest block waits up to 1.6 s instead of 0.9, and 3.0 s instead of 1.6 with silent entries at twice the rate.
A span of 2 s gained another 0.1 to 0.9 s, but is shorter than an honest entry's queue, and gave up to 1.09 copies.

**The 98,000 notices per relay were the attack.** A silent entry sends 24 false notices per second on two thirds of its connections, and the table averaged over all relays.
The devnet has the same ten per connection. Its six concealing relays sent 4,400 per second, and each other relay one per connection in all.

## On separate machines

One run of 0632512b, which has all of the above, with 48 relays and 38,000 wallets. Each relay has the full load, but a link's window is 2 MiB in so small a roster.

| Seconds from submission | First row | Decodable | Last relay has the proof | Half of the wallets | Last | From decodable to last; before | Copies |
|---|---|---|---|---|---|---|---|
| Honest entries | 3.7 | 4.1 | 4.7 | 5.6 | 7.9 | 3.8; 11.3 | 1.06 |
| Silent entries | 3.7 | 4.3 | 4.9 | 6.1 | 9.1 | 4.9; 8.0 | 1.08 |
| In a backlog | 1.9 | 3.5 | 5.0 | 5.5 | 9.5 | 6.0; 9.1 | 1.49 |

P3 held. The run has all changes together and counted no retransmissions, so the losses remain the likely cause of the old tail, not a measured one.

**The time until the first row is the attack's own.** The producer sends not even the header until its slowest colluder has encoded the block. No honest node can shorten that, and the check still counts it.
So I was only partly right to blame the window for the 5.3 and 7.1 s.

**The faster notices were a mistake by themselves.** In the backlog the relays obtained the proof over 1.4 s, where my model had 0.6. The first five announced it to all their standbys before those nodes' entries did, and each served 2,300 to 2,700 wallets.
That took 5 s of their links. Every honest block passes through them, and the next six took 10 to 12 s. A relay now gets ahead of the even rate of one core only while its pacer has at most 1 s of backlog.
The model, with the proof spreading over 0.9 s, or 1.4 s at twice the block rate, gives the last rejection and the longest wait of an honest hop:

| Lead allowed up to a backlog of | Honest entries | At twice the rate | Silent entries | At twice the rate |
|---|---|---|---|---|
| Any | 3.2; 1.6 s | 4.4; 4.4 s | 4.4; 2.9 s | 5.9; 5.9 s |
| 1.5 s | 2.6; 1.6 s | 3.6; 2.1 s | 3.5; 1.7 s | 4.8; 2.5 s |
| 1 s (chosen) | 2.5; 1.5 s | 3.5; 1.9 s | 3.4; 1.5 s | 5.2; 2.6 s |
| 0.5 s | 2.5; 1.5 s | 3.5; 1.9 s | 3.8; 1.5 s | 5.5; 2.7 s |
| Never | 2.5; 1.5 s | 3.5; 1.9 s | 4.3; 1.5 s | 5.5; 2.7 s |

Colluders that announce the proof are unaffected: 5.3 s, and 6.9 s with truncated proofs at twice the rate.

**A colluder could renew its stale notice.** Its 64 false notices deferred the one of the concealed proof, and a repetition then counted as new, so the node did not ask the first honest standby at once.
A repeated notice now keeps its first time. In a devnet with 36 relays, 1,000 wallets and a disclosure that takes 3 s, the last rejection followed the proof after 2.2 s in two runs before, and 0.2 s in two after.
A colluder that times its first notice well still causes that wait.

## The reference load

One run each of 9b6c593e at half size, with 96 one-core relays and 25,000 wallets.

- **With honest storage nodes** half of the relays had the proof after 0.56 s and the certificate after 0.93 s. The last rejection came after 1.46 s, against a target of 3. The 3.2 s at full size were of an older build, and I did not find their cause.
- **With colluders** the last rejection took 3.9 s, but the block after silent entries still had a p99 of 3.5 s. I had expected the failover, which had ended for nine tenths of those nodes before that block.
  The slowest relays were colluders that their own false notices saturated. One verified the block after 3.3 s, and 14,000 circuits were lost, most of them 2 to 3 s after the submission. So this is the time to replace one stalled relay.

## What was not done

- **A smaller proof.** It has 131 KB of cells and 75 KB of paths. One slice of 64 bytes per cell would show the error, but a leaf hashes the whole cell, and the producer chooses the slice.
  The paths vanish only if the producer sends the wrong cell itself ([fraud-proof-cost.md](fraud-proof-cost.md)). Both need another commitment.
- **Real TCP on one machine.** Its kernel has no `netem`.
- **Reading the losses of wallets' connections.** Phones lose packets for other reasons, and any client could feign them.

## What remains

- A client that keeps asking for a proof holds a busy relay at the sustained rate, which is never below 1 Gbit/s or the pacer's own rate.
- Servers answer each other's requests for a proof without a quota, at high priority. A colluder that can receive 1 Gbit/s can take that much from an honest relay.
- One proof costs a relay 1.4 s of its link. At twice the block rate the link has little to spare, so honest blocks stay late for many seconds afterwards.
- A burst of proofs without a certificate still exceeds the links. Six of them are 8 s of an entry's link, whatever the schedule.
