# Wake-ups and acknowledgements on one-core machines

## Problem

At the reference load on 444 machines (commit 4dfd9f83), a relay's process used 0.16 of its core until 90% of the verdicts, and its machine 0.44. One machine cannot show that difference, which is the kernel's and the tunnel's.

| A relay's packets per block, in and out | 192 relays | 64 relays |
|---|---|---|
| Rows | 320 | 320 |
| Between relays | 1,700, in 4.35 writes per peer | 1,700, in 3.8 larger writes per peer |
| Samples for wallets | 260 | 780 |
| Polls and their answers | 540 | 1,620 |
| Without acknowledgements, with all other kinds | 2,883 | 4,466 |
| On the interface, against a target of 6,500 for 64 relays | 5,396 | 7,450 |

Heartbeats, credits and votes cause no write of their own. Two writes per peer are the push and the release, 0.4 carry renewals, and the others are probes and their answers.
The pacer split no write and added no delay: with 192 relays, half of the exits had sent after 371 ms, against 367 ms before it existed.

## Method

Separate runs differ by more than these settings gain. In one run of 100 storage nodes, 96 relays and 25,000 wallets on 223 machines, all servers therefore switched their setting
every 4 blocks, through the list below and then back. Each figure is the mean of 8 blocks. Times are in ms from the producer's last write to the median node, with a standard error of 1 to 6 ms.

| Setting | Relay decodable | Exit | Certified | Core-seconds of all relays | Interface packets: relay, storage node | p99 of the verdicts, ± 50 |
|---|---|---|---|---|---|---|
| None | 148 | 243 | 359 | 27.2 | 3,250; 1,560 | 1,184 |
| `SCHED_BATCH` | 114 | 203 | 330 | 27.2 | 3,380; 1,510 | 1,249 |
| Delayed acknowledgements | 134 | 220 | 338 | 28.1 | 3,000; 1,300 | 1,218 |
| **Timer slack of 1 ms** | 114 | 206 | 332 | 24.0 | 3,230; 1,500 | 1,160 |
| Batch and slack | 109 | 202 | 324 | 25.2 | 3,130; 1,480 | 1,176 |
| All three | 101 | 189 | 311 | 23.7 | 2,930; 1,260 | 1,191 |

**With timer slack the certificate comes about 27 ms earlier, and with all three 48 ms, but the p99 did not measurably change:** the slowest relay sets it, and that one's time varies by a factor of 3 between blocks.
Blocks 3 and 4, before the first switch, were as fast as those with timer slack, which is not explained. Another run on the same machines, without any setting, took 135, 248 and 361 ms.

## Decisions

- **Timer slack.** After each system call from idle, the Go runtime's monitor thread sleeps for 20 µs at a time, and on one core each wake-up interrupts the server. On a shared machine, within one devnet,
  a slack of 0.5 and 2 ms saved 7 and 11% of a relay's CPU time and 26 and 40% of its context switches. It gained nothing while that machine was saturated. Timers may now be 1 ms late.
  It needs a build without cgo, as releases are. It is one system call, but gains less than the 20% that [runtime tuning](runtime-tuning.md) had to. Swarms do not use it, because a wallet's process is not ours.
- **Delayed acknowledgements are not used.** The kernel leaves that mode after each timeout, so a link cleared `TCP_QUICKACK` again 60 to 110 ms after its last record. On loopback, with 34 storage nodes and 24 relays,
  a relay then sent 21% fewer segments, and needless tail loss probes rose by a fifth. But in `large-burst` the last block trailed the one before it by 0.4 to 1.3 s in five runs of eight,
  and by at most 0.1 s in eight runs without them. The cause was not traced. They would save a relay's machine 8% of its packets, which would still miss the target of 6,500.
- **`SCHED_BATCH` is not used.** It adds nothing measurable to the slack, and a server that shares a machine would lose its priority at a wake-up.

By the costs in [relay-machine-costs.md](relay-machine-costs.md), a relay's 19 MiB in and 14 MiB out explain about 370 of the 440 ms that its kernel and tunnel take. Bytes, not packets, now bound it.

## The first block

With 64 relays the first block's median was 2.4 s instead of 1.3, and its pushes took 550 ms instead of 235. Relays were still forwarding the spare keys of the wallets that had started last.
In a reduced run their decapsulation was 34% of a relay's CPU time in the first block. The work yields to other goroutines, but not to the tunnel. A new header now pauses it for 2 s.
With that, the first block of the run above had a median of 1.0 s instead of 0.8, and a p99 of 1.8 s. There is no run of that size without the pause.

On new machines the producer took 240 ms instead of 90, and forwarding 300 instead of 135. In the next run on the same machines the producer took 66 ms, so that is the hypervisor's first mapping of pages.
Heap growth was a wrong guess: page faults were 2% of a relay's time in the first block, as in later ones.

## Not built

| Option | Gain | Why not |
|---|---|---|
| The entry omits the shard roots, which 32 valid samples determine | 1,024 B per block, which would meet the 16 KiB/s of the large load | After an invalid sample the wallet could not tell which one, and would need another round trip |
| A standby omits the announcement of a head that it has not delivered yet | 12 to 21% of the announcements of 1.4 KB | That announcement is the evidence against a silent entry |
| Sending the certificate before the samples | The wallet's signature checks leave the critical path | One more packet and radio wake-up per block, for 1 ms on a real wallet. Only a swarm would gain |
| A key schedule of our own | About 5 of a layer's 60 µs, and 9 of its 17 KB of garbage | It would not be HPKE |

## CPU time on one machine

The [reduced run](cost-of-a-verdict.md) of `crashes` took 10.7 core-seconds per block, beside 10.3 for commit 22014cf, in one run on a shared machine. That is 1.04 times, against a target of 0.6.
Its worst block's p99 was 1.3 s against 3.0. The profiles are still flat. A wallet's time is still mostly the library's pairing, so its target of 1.5 ms remains missed.
