# A light node's cost in a swarm

## Problem

With shared signature checks, 11,000 light nodes took 3.9 core-seconds per block against a target of 2 ([rounds](rounds.md)). A swarm also grew
by 8 KiB per node and block, on machines whose first page faults are slow. The guess was that goroutines and allocations were half of the cost.
**They were about a quarter, and the target is missed.**

## Method

`dasnet devnet --share-signature-checks --storage 6 --relays 34 --light 1250 --block-size 1MiB --interval 2s --blocks 20 --env swarm:GOMAXPROCS=2`
has one swarm with 12 connections per node. `perf record -g` covered 15 blocks. There is one run per row, on a busy 8-core AMD EPYC VM whose load
changed the time of unchanged code by up to 20%. A run has only one to three collections. Read the profiled part of a row, and not its total.

## Each change

Each row adds to those above. Times are microseconds per node and block, and memory is the swarm's at block 19, with about 100 MB of stored records.

| Change | Its part of the profile | Collector | Total | Resident |
|---|---|---|---|---|
| Before | | 62 | 462 | 465 MB |
| Spare keys are 64 exported bytes, and not HPKE contexts | Their heap: 19 to 3 KB per node | 38 | 428 | 399 MB |
| Stored records in pages outside the Go heap | Growth per node and block: 8 to 4 KiB (calculated) | 62 | 453 | 390 MB |
| No weak pointer to an expanded link key | Key expansion: 12.5 to 2.2 | 65 | 420 | |
| A reader waits in fewer frames, and a link keeps no context | Stacks: 63 to 32 MB. Stack growth: 12 to **28** | 54 | 446 | 343 MB |
| One stack growth per goroutine | Stack growth: 28 to 5.6 | 59 | 384 | 337 MB |
| Store pages are resident from start-up | Page faults: 5 to 20 before, 1 to 3 after | 40 | 330 | 348 MB |
| `GOGC=200` for swarms | | 20 | 364 | 423 MB |

The profiled parts add up to about 75 us, or 15%. The two rows about pages and the last row change only the simulation: a wallet has a disk,
and its small heap is rarely collected. Relays share the first change and the third. A later change that keeps path selection's table on the stack
saves about 1 KB of garbage per block, and was not timed.

`GOGC=200` trades 60 KB per node for 20 to 35 us per block. At 50,000 nodes, `--env swarm:GOGC=100` therefore frees 3 GB and costs 1 to 2 core-seconds.

## Result

`--share-signature-checks --storage 12 --relays 21 --light 11000 --blocks 24`, one run each on an otherwise idle machine:

| | Target | Before | After |
|---|---|---|---|
| Light nodes' core-seconds per block | 2 | 3.76 | 2.99 |
| A swarm's peak resident memory, with 1,833 nodes | | 568 MiB | 540 MiB |

The second binary also has changes to the servers, whose cost fell by as much, so the host's speed may explain a part of the gain.
The memory gain grows with the run: at the devnet's retention of 75 blocks it is about 300 KB of 900 KB per node (calculated).

Without shared checks nothing changed: `--storage 6 --relays 21 --light 500 --block-size 1MiB --interval 2s --blocks 20` took 1.85 ms per node and
block before and 1.83 ms after, on a busy machine, against a target of 1.5. [The pairing check](library-cryptography.md) is most of that.

A burst of five blocks allocates 110 KB per node, and the block of a failover 50 KB. Both fit between two collections: in `burst` with 15 relays and
`relay-third-killed` with 21, a swarm's resident memory stayed at or below its value before the event.

`TestRadioWakeUpsPerMinute` in `internal/sampler` limits the radio's wake-ups in simulated time to 16 per minute with 15 blocks, and to 2 with none.

## What remains

Of 354 us in the last row's profile:

| Part | us | Note |
|---|---|---|
| HPKE for renewals | 58 | Already circl's. Three quarters is X25519 |
| Opening replies | 30 | Two passes of ChaCha20-Poly1305 |
| `write`, `read` and the scheduler | 30, 12, 22 | Keepalives and renewals. At a block every 4 s, keepalives count twice |
| Pairings | 15 or more | Each relay has its own certificate, so this cost is per swarm. Larger swarms dilute it |
| Collector, allocator | 20, 23 | About 20 KB of garbage: a third from HPKE's key schedule, and 4 KB the stored record |

The rest is the link's cipher, Merkle trees and the state machine, at about 10 us or less per function. Halving the total needs fewer renewals or
fewer packets per keepalive, which are decisions about [privacy](span-and-path-length.md) and [dead connections](dead-connections.md).

## Not built

- **A poller in place of a goroutine per connection** would save an estimated 80 KB per node, 6 KB per connection on a relay, and half of the
  collector's time. It needs raw sockets, which TLS and a wallet's dial function hide, and callbacks in the relay.
- **2 KiB stacks on the relay** need the same callbacks, because a goroutine that has handled a message never shrinks below 4 KiB.
  The relay's end of the link took 15% of a small relay's time, three quarters of it in socket calls, and goroutine starts and stack growth under 1%.
- **HPKE's key encapsulation without its key schedule** would save about 10 us, but would be a construction of our own.
- **AES-GCM for replies** halves the passes' time, but its 16 key expansions per block would allocate 20 KB.
