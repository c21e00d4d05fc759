# Dispersal: coded two-hop broadcast or pipelined trees

## Problem

264 servers must each verify an 8 MiB block. The producer may send 3 times the block and a server may receive 1.5 times. Losing a third
of the storage nodes during a block may at most double the time to a verdict.

## Options

- **Coded two-hop** (`internal/dispersal`): 1.25 K half-rows go to storage nodes, which forward them to everyone; any K decode.
- **Pipelined trees** (`experiments/dispersal`): K rows are striped over 4 or 12 trees of that fanout, verified and forwarded row by row.
  After a stall a node pulls each missing stripe from the first of 8 probed peers, and the nodes next to a root also ask the producer.

Both use the real transport and decoder on emulated links. The clock is simulated, so the figures hold delay, bandwidth and timeouts
but no CPU time or TCP congestion control. The network is a quarter of the reference size. 512 KiB at 62 Mbit/s takes as long as 8 MiB
at 1 Gbit/s, and a forwarder has two rows in both. A fault hits a random third of the storage nodes as sending begins.

    cd experiments && go test ./dispersal -v -storage 50 -relays 16 -block-kib 512 -mbit 62 -runs 3

Milliseconds until the last running server has verified the block, best to worst of three blocks:

| Round trip | Fault | Coded | 4 trees | 12 trees |
|---|---|---|---|---|
| 2 ms | none | 213-218 | **187-203** | 229-231 |
| 2 ms | crash | **349-365** | 399-519 | 400-471 |
| 2 ms | pause | 554-1,061 | **368-511** | 443-529 |
| 100 ms | none | **319-326** | 338-387 | 377-384 |
| 100 ms | crash | **577-588** | 957-1,003 | 1,277-1,432 |
| 100 ms | pause | **764-817** | 954-1,222 | 1,229-1,476 |
| Producer sent, worst block | | 2.07 x | 2.62 x | 3.15 x |
| Mean server received, worst block | | 1.32 x | 1.40 x | 1.19 x |

The trees' stall timeout is fixed (76 and 150 ms). At 100 ms it also fires without a fault for 4 trees (1.26 x received).
With 100 + 32 servers and 2 MiB at 250 Mbit/s, only the fault-free case at 2 ms finished in the time available: coded 252-264 ms,
4 trees 120-123 ms, 12 trees 128-132 ms.

## Decision

Coded two-hop. It wins every case at 100 ms and every crash. The price is real: on a fast local network the trees are up to twice as
fast, because a coded forwarder starts only when its rows arrive and then sends twice the block. A sudden pause is its worst case, up to
5 times the fault-free time, because no link closes and the adaptive timeout must expire.

## What failed

- **Round-robin rows over all connected nodes.** A paused node stays connected, so it got rows of every block. Now the signers of the
  latest certificate get the systematic rows, and later blocks take exactly two hops with a third paused. It also means 160 forwarders
  instead of 200, so a fifth fewer messages.
- **Pulling while the producer repairs.** Nodes received up to 1.89 times the block in the tests. Spacing stall reports by three
  timeouts was not enough; pulls now also defer to rows in transit, and the same tests stay under 1.5.
- **A quarter of the timeout after a link failure.** That was shorter than one hop, so nodes reported before any forwarded row had
  arrived and the producer repaired the wrong rows (1.55 x received). The deadline is now at least one timeout after the header.
- **The scheduler slept through the doubled timeout of a block without data.** Only the experiment showed it: a crash cost 2.7 times the
  fault-free time (132 servers), against 1.6 times after the fix (66 servers).
- **Repair always went to the fastest reporters.** In a one-way partition those could report but not receive. Reporters now rotate.
- **Decoders created by invalid data** could use the whole memory budget and exclude an honest block. They are now evictable.

## Not tried

Relays as forwarders, with one row per forwarder, would halve a forwarder's upload for 65% more messages.
