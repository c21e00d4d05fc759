# Lateness must create no work in a relay

## Problem

With 64 one-core relays and 50,000 light nodes, commit 22014cf collapsed from the second block without any fault. With 192 relays the loss of a third took 11.3 s.

| Released, milliseconds from submission | 64 relays, every 12 s | Every 4 s |
|---|---|---|
| Exit has sent: half, 90%, last | 1,179, 2,037, 5,676 | 3,557, 12,745, 19,181 |
| Verdict: typical, slowest 1% | 2,399, 5,173 | 13,594, 60,342 |

The slowest machines could not keep up, so they passed every deadline that was a multiple of the median's lateness. Grace periods only postponed that.
Each exclusion then moved their load and a failover onto relays that had no slack. `scarce-relays` reproduces it: no node had block 12 or a later one.

## Design

- **One measurement.** Heartbeats carry each relay's load. The load of the others stretches every timeout, from 1 x at 35% to its limit at 85%.
  That replaced the grace period, the pause after churn and the exemption of new links.
- **A relay that trails sheds load by itself**, through its weight.
- **Rounds.** Blocks that wait for the window leave together, late pushes are held like the first ones, and an entry joins the bundles of consecutive blocks.
- **Shares** of time for new circuits, catch-up and spare keys. Closes for 64 departed nodes at once.
- **No write for a heartbeat or a renewal** while blocks flow.

### What is load?

| Candidate | Why not, or result |
|---|---|
| The process's CPU time | On separate machines the process used 0.2 cores of a machine that was 70% busy. It also misses a CPU quota and a slow link |
| The time until half of the relays have delivered | By the table above, about 15% of the interval at 70% utilization. It rises only once the backlog exists, so it is used only as a second signal |
| A timer 3 ms late, or a yield of 0.1 ms | Built first. A relay that used 2% of a core on a busy host reported 60%, and would have kept a faulty peer for seconds |
| A timer 20 ms late, or a yield of 2 ms | Chosen. A yield is bimodal: under 0.1 ms or over 3 ms. Relays at 11% and 46% of a core reported 16 to 21% and 43 to 54% |

## Each rule by itself

One machine that other work kept 35 to 80% busy. Each pair ran at the same time unless noted, once, with the rule switched off in a copy of the same commit.
A throttled process loses its time slot when the host is busy, so figures from different rows do not compare.

| Rule | Load | Without | With |
|---|---|---|---|
| All, with the released light node (consecutive runs, the first on a busier host) | `scarce-relays`, worst block's p99 | 106 s | 10.1 s |
| The stretch and weights | The same, with the new light node | 69.9 s; 1.02 x the CPU time; 48,000 refused circuits and 5,900 dummies | 17.1 s; 0.82 x; none |
| Weights alone (their throttles were 0.61 and 0.75, so not established) | `scarce-relays-burst`, worst block from 30 s after the burst | 23.6 s | 12.8 s |
| Rounds and shared writes (consecutive runs) | Five blocks at once, 8 relays with 780 subscribers: a relay's packets per block; median verdict | 3,856; 1,463 ms | 3,578; 982 ms |
| Closes of departed nodes (consecutive runs) | 2,400 nodes, each replaced in 40 s: MiB into and out of a relay per block | 26.6, 32.8 | 17.9, 24.0 |
| No writes for heartbeats and renewals (consecutive runs) | 48 relays: writes per peer in 4 s, with one failover | 4.4 | 3.6 |
| Freeing squares instead of pushing early | 24 blocks at about three times the capacity. The runs differ in their cause of overload | Blocks missed; 1.8 GiB | None missed in a backlog of 42 s, no dummy; 1.0 GiB |

Nearly all of the gain is the stretch. Rounds save 7% of the packets and 3% of the CPU time, which is within the noise. The shares were not measured by themselves.

## On 200 machines

64 one-core relays and 50,000 light nodes, one run each. Light nodes, the producer and dispersal changed between the runs too.

| Worst block's p99 | First design | Run 2 | After the fixes below | Target |
|---|---|---|---|---|
| First block | 7.6 s | 4.6 s | 2.8 s | 3 s |
| Steady | 2.8 s | 2.1 s | 2.8 s | 3 s |
| Five blocks at once | 13.5 s | 10.3 s | 9.3 s | 15 s |
| Then a third of the relays killed | 33.6 s, and 32 nodes missed blocks | 15.0 s | 8.1 s | 15 s |

A relay handles about 4,700 data packets per steady block and 4,200 in the burst. With acknowledgements, run 2 had 7,600 and 7,000, against the target of 6,500 and the released 13,400.

## What failed

- **Yielding after each batch of requests**, which the released relay did too. On a saturated core a yield lasts until every other goroutine has run, so slow exits
  served a few batches per second and answered a failover only when blocks stopped: they sent 1,400 frames in the seconds after the last block. Urgent work no longer yields.
- **Serving recent heights from the newest down.** New jobs for the head can starve the heights below it.
- **The full weight for an excluded relay.** A crash of a third cancels all exclusions, which gave the slowest machines their whole share at the worst time.
- **An average over 4 s.** After an idle period it said "slack" throughout the first block, and a quarter of the nodes failed over. It is now 1.5 s.
- **The median load.** With 31 of 64 relays saturated by their own attack, the median had slack, and a third was excluded. Over a third without slack now suffices.
- **Stretching the first wait for stragglers.** The next hops were idle meanwhile.
- **Stretching a probe that is under way.** A partition took 18.7 s, with a second wave of circuits 4 s after the first. The inferred cause is that the first failover
  prolonged the probes of the remaining silent relays. The timeout is now fixed when the probe leaves, which has not been measured.
- **Pushing regardless beyond 8 waiting blocks.** Blocks were missed, presumably because the send queues overflowed.

## The failover

A third of 48 relays killed, with 250 subscribers each: a surviving relay gets 2,400 requests where 2,100 are needed, and handles 3,900 packets for that block instead of 1,700.
The released core needs the same. Spare keys already cover nearly all layers: those that needed a public-key operation rose by about 7,000 of 134,000.
Most of the added packets are steps, so the gap between them now grows with the roster. With 192 relays that bounds a relay at 430 writes per second instead of 1,280, by calculation.

## What stands in the way

- **The profile is flat**: system calls 21%, key agreement 9%, copies 9%, ciphers 12%. The copy into the send queue is 3%. No change inside the relay reaches 0.6 x the released CPU time.
- **Weights are slow.** They move circuits only at renewals, 8 to 47 blocks later. `scarce-relays-burst` misses its 15 s with 33 s, because its slowest relays have almost no spare time.
  A status that moves a circuit from a future height on would let them shed in seconds.
- **A dismissal in a deep backlog requests every pending block again.** With 1,300 dismissals in a backlog of 10 blocks, the CPU time per block was 1.5 x. That run had no spare capacity at all.
- **A backlog of over 45 s** still ends in dummies and expired circuits.
