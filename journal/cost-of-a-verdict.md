# The cost of a verdict

## Problem

After the redesign of sampling, four counts missed their targets, and the first was worse than at 22014cf:

| | Target | At 5eda08e |
|---|---|---|
| Core-seconds per block of `crashes` | 0.6 x | 1.25 x, and a p99 of 2.5 s instead of 1.6 |
| A relay's packets per block, with 64 relays | 6,500 | 7,616 |
| Relays' CPU time in `short-sessions` | 1.5 x | 2.15 x |
| A wallet's CPU time per block | 1.5 ms | 1.8 ms |

## Method

The machine was shared, with a load average of 20 to 500, so every comparison ran its variants at the same time. The *reduced run* is `crashes` with
`--share-signature-checks --storage 34 --relays 18 --light 8000`, one thread per server and two per swarm, as at the full size. `perf record -g` covered all processes, and its samples
were split by role and by time. The split by time found the largest cause. Packets are `OutSegs` of a private network namespace. Each figure is from one run.

## What each change gained

| Change | Before | After | Who gains |
|---|---|---|---|
| Keepalives on a wall-clock grid of 500 ms | Core-seconds per block: light nodes 3.63, relays 4.87 | 2.64, 4.33 | Swarms, but no single wallet. Relays only as far as wallets' clocks and delays agree, which they do better in a devnet than in the field |
| A new network's spare keys do not wait for the last standby | Relays decapsulate for 744 ms per block | 124 ms | Only a network's first blocks. The work is moved before them, not saved |
| The handshake's answer travels with the greeting, and acknowledges the request | 9 packets per connection | 6 | Every relay on Linux; 2 of the 3 on any system |
| A relay's answer acknowledges the poll, also after a queued handshake or a late answer | 61,804 packets per block in all, with 34 relays and 8,000 nodes | 54,722 | Every relay on Linux: in the first 50 s after a mass join, and while it is late. With 3 connections per node and no such join it was 1.5% |
| Greetings and certificate ages come from a cache | With churn, 218 ms per block in the ledger, of 8,056 | 109 ms | Every relay |
| Middles and entries skip answered circuits | With churn, 392 ms per block | 197 ms | Every relay |
| A repair computes its multipliers once | Median of 30.5 ms to verify 8 MiB from random rows | 29 ms | Every server |
| A step fits its stack of 16 KiB again; starting with 32 KiB gained nothing | Stack growth: 113 ms of a swarm's 2,014 | 36 ms | Every wallet |
| `dasnet light` computes its readiness on request, and not every 100 ms | 21 ms and 300 context switches per block, under `perf` | 4.9 ms and 70 | That command. The library had no such timer |

The first two took the reduced run from 1.37 times the release's core-seconds to 1.06 times. **No target is met yet:**

| | Target | With all changes, and the epochs and drains of the same day |
|---|---|---|
| The reduced run, against 22014cf | 0.6 x | 1.09 x, and 1.05 x on an overloaded machine. Light nodes alone are at 1.25 x. The full size was not run |
| A relay's packets | 6,500 | About 6,800, by count: 7,616 less one for each poll. Not measured on separate machines |
| `short-sessions` | 1.5 x | 2.29 x. Side by side, relays used 8% less CPU time with churn, but the calm blocks gained too |
| A wallet | 1.5 ms | 1.86 ms, 8% less than 5eda08e side by side; 1.62 ms with `--env swarm:GOMAXPROCS=2` on a machine that was a third busy |

**Spare keys.** In a network without blocks a wallet sends 32 keys at once. It did so after its last standby's greeting. Since relays [pace handshakes](join-shares.md), nodes that start together
get their last standbys together, just before the devnet's first block. So over half of the keys competed with blocks 1 to 3, which are the ones whose p99 had risen.
A first fix waited until the node had no key, and so did nothing: the first write of renewals always carries four pairs. Sending the keys with the first circuits failed a test,
because a recovery call must be able to postpone them. They now wait for 5 s.

**Acknowledgements.** I had counted three packets per keepalive. Linux delays an acknowledgement only on a connection whose last answer took under 40 ms, and a queued handshake takes longer.
So the first poll on every connection had four, and so did the poll after any late answer. The runs on separate machines measured mostly first polls.

**The grid** is at odd multiples of 250 ms. At multiples of 500 ms a poll fell exactly 2 s from both neighbouring blocks in `TestRadioWakeUpsPerMinute`, which is the model's idle timeout, and counted as a wake-up.
It shows a standby the wallet's clock error modulo 500 ms. No exit sees it.

## Floors

**`crashes`**, by count, with this machine's costs on an idle core: 23 ms per verification, 4.3 GB/s for AES-GCM, 2.5 GB/s for ChaCha20-Poly1305, 30 µs for an X25519 agreement and 20 for a key.
The kernel's costs are estimates: 0.4 ns per byte and 10 µs per message.

| Part | Core-seconds per block |
|---|---|
| 264 verifications | 6.1 |
| 2.8 GB of rows | 2.8 |
| 2.7 GB of replies on three hops, their two layers, and gathering and checking the samples | 5.2 |
| 25,000 layers of renewals, at both ends | 2.0 |
| 150,000 messages of light links | 1.5 |
| Total; with both threads of every core busy, at 1.5 times the cost | 18; 27 |

The target of about 41 is 1.5 times that floor. The remaining profile is flat. Of a relay's time, system calls take 18%, decoding and verifying 12%, X25519 and HPKE 10%, both ciphers 9%,
the allocator and the collector 8%, the scheduler 8% and copies 7%. Of a swarm's, the sockets take 16%, HPKE 14%, the state machine 10% and the allocator and collector 10%.

**A wallet.** These are the fastest of 300 runs, in µs: hash to the curve 72, subgroup check 40, lines of the summed key 128, both Miller loops 295, final exponentiation 305, and the header's signature 50.
That is 0.89 ms, plus 1.1 µs for each key that is summed. The same check takes 1.35 ms in a swarm, probably because its nodes verify at the same moment, and so on both threads of every core.

**Short sessions.** A join costs 21 circuits and one handshake per connection, which P5 and P3 need. Their public-key operations, accepts and closes alone are 31% of a calm relay's time.
About as much again goes into steps, because joins make relays write to each other 23 times in 4 s instead of 5.

## Not built

| Option | Gain | Why not |
|---|---|---|
| blst for the pairing | None: 949 µs against 840 | It also needs cgo, so browsers could not use it |
| gnark-crypto 0.23 | Not measured | It needs Go 1.27 |
| Tables of subset sums of four keys | 75 µs with 392 servers, by count | Building them takes 4 ms, so only sessions of over 57 blocks would gain |
| Standbys push their status, in slots that the wallet assigns | By count, 11% of a relay's packets and about as much of all CPU time, but 1% of the p99 | Queries and monitors travel with polls, the answer's announcement depends on the wallet's head, and the relay's idle timeout needs the wallet's writes. This is the next step if keepalives matter again |
| Standbys answer only if they have news | At most the same packets | The wallet would not learn that a NAT has dropped them, and late blocks would cost more packets than punctual ones |
| A longer gap between steps during sustained joins | About 10% of the relays' time with churn, by count | It delays late pushes too. A relay without slack already triples the gap |
| Delayed acknowledgements on server links | 7% of all packets on loopback, in one overloaded run | They can stall a transfer for 40 ms, and only separate machines can show whether they do |
| Strips of 1,024 bytes in a repair | 1.3 ms of 29 | Their 512 KiB fill the level 2 cache of older processors |
| Passing buffers to the transport instead of copying them | Under 1% of a relay's time | The first touch of a cold buffer costs the time, whoever makes it |

## At the large load

With 32 MiB every 2 s a wallet in a swarm took 1.77 ms per block with 20 servers on a busy machine, and 2.1 ms on separate machines with 82. Signatures are 76% of that. The other 0.42 ms are flat:
both layers of the replies 46 µs, renewals 47, reading the link 25, the samples 19 and the collector 40. It downloads 31,575 B and holds 6,910 B. In Chromium a block takes 30 to 33 ms on a busy machine.

The fastest of 500 runs, in µs: both Miller loops 447 with precomputed lines, 453 without and 473 with only the generator's; final exponentiation 313; hash 76; subgroup check 40; 129 absent keys of 328, 140.
So the certificate and the header alone take 1.07 ms on an idle core, and the target of 1.5 ms is out of reach while both threads of a core verify.

Since header version 2 a record exceeded the swarm's pages of 4 KiB. The pages were reserved and never used, and the records stayed in a heap that grows to three times its live size. Pages now fit the records.
