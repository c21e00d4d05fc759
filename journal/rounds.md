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

## Known weaknesses

- At R, `bad-encoding` overloads the machine from its second block on, the one with forged fraud proofs. The one run of three that recovered did so after the silent entries' block. This was not profiled.
- During a backlog of the whole network, two lying standbys can move a node. A late third together with a starved third keeps the grace period on.
- Two certified headers of one height share one expected reply. A reconnection resets a relay's exclusion backoff.
- With 64 relays of which a third obstruct, 2 of 100 simulated nodes met three to five faulty entries in a row, and took over 20 s.
- After two minutes in which all replies are dropped, the retry budget stretches the last old verdict to 470 s.
- The linkability guesser does not use the batches of closes.
