# Rounds

## Problem

At af5d448 a relay wrote to each peer whenever it had something, and light nodes timed every circuit against a clock of evidence.
Lateness caused retries, and retries caused lateness. At the reference load on 32 cores, a burst of five blocks took 21 to 49 s or ran out of memory.

## Design

- A relay sends one frame per peer and step. One monitor decides which peers are up.
- Every reply for a certified block ends, with a dummy if need be. A deadline starts only once half of the relays have sent theirs, so nothing expires while all are late.
- A light node therefore has no timeout per circuit. It retries on an invalid reply or a lost circuit, and leaves an entry only for standbys that have delivered the block.
- Exits push through a window of 16 MiB of replies, or one block. Votes and fraud proofs do not wait for it.
- A disconnection sends no closes. Every standby sees it, and could match the closes with a colluding exit. Those circuits cost until their span ends.

The sampler's values follow from the relays'. A middle ends a reply after 1.25 s at the earliest and an entry after 2 s, so `entryTimeout` is 2.5 s.
`answerTimeout` is about a mobile round trip, and keepalives every 52 s stay under a NAT's 60 s. The retry budget is unchanged from [the overload invariants](overload-invariants.md).

## Each change

Figures are the worst block's p99, with shared signature checks. Sizes, as storage nodes / relays / light nodes: A is 6 / 64 / 8,000 with 1 MiB blocks,
B is 12 / 21 / 11,000, Q is 50 / 16 / 12,500, all on 8 cores. R is the reference load on 32 cores. "Slow pages" marks virtual machines
whose first page faults cost about 4 ms per MB, which makes bursts 2 to 4 times slower. Rows with several changes were not separated.

| Change | Size and fault | Before | After |
|---|---|---|---|
| Steps, one monitor, replies that end, no timeouts in the sampler (06bdffa) | A, a third killed | 6.8 s | 1.3 s |
| The same | B, burst, slow pages | 21 s | 24 s, and a stall did not drain |
| Grace period, and a window of 28 MiB | B, burst, slow pages | 25 to 32 s without the window | 14 to 28 s |
| A window of 16 MiB (818bd46) | The same | 670 MiB per relay | 14 to 26 s, 470 MiB |
| Renewals in time, replies tracked in groups, no block waits for a higher one (6e77c77, 826d8a5) | Q: burst, stall, crash | 15.7, 32, 16 s; 9.4 core-s | 10.3, 18.9, 3.6 s; 6.2 core-s |
| The same | R: burst; stall | 13.7 to 17.7 s; 30 to 36 s | 10.9 to 14.5 s; 19.7 to 21.7 s |
| Delivery judged by a block's own replies (54052fd) | R, stall and then a crash | 19.7 to 21.7 s; **three blocks missed** in one of three runs | 16.9, 18.7 s; none missed in three runs |
| Blocks that seem withheld get their own retry circuits (2cb5570) | `withhold-all-collude`, 18 / 9 / 2,300 | 3 to 133 nodes missed a block | None in six runs, with 40% of the relays' traffic |

The missed blocks did not reproduce on 8 cores, so their cause is inferred. The backlog advanced only by the window's timeout of 4 s, so the crash found it
undrained. Replacement circuits then timed its blocks as old ones, outside the grace period, and nodes left their entries: that run had 18,800 dials instead of 5,000.

## What failed

- Pausing deadlines only while most relays are late. The last relays to clear a backlog were excluded, and their replacement renewed it. The grace period outlasts the lateness.
- Excluding a relay at its second missed block. The scenarios with throttled relays then had more than two slow blocks.
- Postponing renewals while any block is late. After a long backlog the circuits missed the push, and exits extended each block again.
- Scanning all circuits for deadlines: 25% of a relay's CPU time in a backlog.
- Running swarms without `nice`, and huge pages: no gain.

## Distance to the floor

| Core-seconds per block | Floor | Target | af5d448 | Now |
|---|---|---|---|---|
| B, relays | 2.4 | 4.5 | 7.4 | 6.1 |
| B, light nodes | 0.9 | 2 | 4.2 | 3.9 |
| R with a crash, relays and light nodes | 11, without a crash | 30, without a crash | 57 to 61 | 49 to 50 |

The cost fell by a sixth, not by half, so the gains come mostly from removing feedback. Without faults, R keeps about half of the 32 cores busy, and five
blocks need about 10 s of all of them. Keepalives alone take about 3 core-seconds per block there. The light node's goroutines and allocations were not reworked.

A crash at R is hardly faster than before. On a host that withheld about 5% of the CPU time, it took 23 s and a burst 47 s, while af5d448 took 8 s for the crash in the
run before, with at least as much withheld. That run was not profiled. Without spare CPU time, the grace period may keep slow relays that the old timeouts dropped.

Both packages grew, partly from the fixes of known faults: the relay from 3,670 to 4,977 lines, and the sampler from 3,087 to 3,714.

## Second pass: what the light nodes add to a failure

Counting each message type at the relays, second by second, showed the loops. Single runs unless stated. R is on a machine whose memory was written beforehand.

| Change | Size and fault | Before | After |
|---|---|---|---|
| Watches do not grow with idle time; a late node reads before it polls | R with 64 storage nodes, segments of the first block | 1,030,000 | 766,000 |
| No replies to a silent relay (with the light node's memory changes) | R with 40 to 64 storage nodes in 64 GiB, partition | Out of memory | 15.2 s |
| Old denials do not outvote a report that a relay is down; lateness excuses four times itself | R, partition | 19.2 s | 11.0 s |
| Swarms at the servers' priority | R: burst; hidden rejection; partition | 14.9; 21.4; 11.0 s | 11.7; 15.7; 14.2 s |
| An excluded relay's circuits end without dummies | R, partition, in a new scenario | 14.2 s | 8.8, 10.7, 19.2 s: not established |
| A notice after stale ones is requested at once | R, hidden rejection | 15.7 s | 13.5 s; 1.68 copies in a stall of 12 s |
| Lost circuits do not restart the delay of a reported entry | `relays-slow`, six runs each | 6.2 to 6.6 s | 4.9 to 5.1 s |
| No ballast, and `GOGC` 50 | `pruning` | Failed 3 of 3 | Passed 3 of 3 |

The change of priority belongs to the devnet, not to the product, and af5d448 is measured with its own `nice`. It explains about 3 s of the gain in a burst.
Colluding relays also no longer forge proofs themselves, so `bad-encoding` is not comparable with earlier figures.

Polling the standbys again for their reports gained nothing, because the reports were already there. Delaying a standby's first request for a proof only cost hidden nodes time.
The kernel's TCP memory limit was a wrong guess for 128 GiB, although 64 GiB reaches it.

**Distance to the floor.** With 64 storage nodes, a steady block takes about 16 core-seconds of the relays, 7 of them for dispersal, so sampling is near its floor of 8.3.
Light nodes take 9 against 2.8. Renewals, keepalives and shard files add about 15 to both together. Every server verifies every block, which costs 27 at R, or 4.2 s of a burst.
The profiles are flat. The next gains need fewer renewals or keepalives, not faster code.

**P3 at the rate limit needs another design.** A mis-encoded block costs about 100 core-seconds at R: dispersal, 600,000 notices and 5.4 GB of proofs. The limit admits six at once and then one
per 3 s, and 10 s of the machine are 320 core-seconds. A rejection certificate for every bad block would about halve that (calculated), but not when storage nodes collude.

## Known weaknesses

- A partition at R has a tail: 1% of the nodes take 9 to 19 s and the last 25 s, which is no better than at af5d448. The suspects are the grace period,
  during which standbys answer no watch, and the node's excuse of its own lateness. A heal cost 19 s in one run before the changes to the choice of entry, while 88 servers caught up.
- A relay that is throttled to 2% but meets most deadlines keeps its subscribers. `relays-cpu-throttled` failed 5 of 5 runs at ce2d901, none of 5 at fe60b91,
  and 9 of 10 at d21b1ca, on different machines. The design's rule "trails on several blocks" is not built.
- After a rejected block, a block every 2 s starts with a p99 of 7 s, and drains slowly.
- During a backlog of the whole network, two lying standbys can move a node. A late third together with a starved third keeps the grace period on.
- Two certified headers of one height share one expected reply. A reconnection resets a relay's exclusion backoff.
- With 64 relays of which a third obstruct, 2 of 100 simulated nodes met three to five faulty entries in a row, and took over 20 s.
- After two minutes in which all replies are dropped, the retry budget stretches the last old verdict to 470 s.
- The linkability guesser does not use the batches of closes.
