# Showing where a block's time goes

## Problem

With 64 one-core relays the reference load collapsed without a fault. The report said only that verdicts were late and that relays made
13,400 packets per block instead of about 4,000. It did not say which messages those were, when they began, or whether a machine was computing,
sending or waiting. Finding out took a separate sampler and a script, which worked only with one role per machine.

## Decisions

**Packets are counted in the process.** The options were:

| Source | Gives | Why not, or why |
|---|---|---|
| The interface's counters | True packets, every 100 ms | All nodes of one machine share loopback. Kept for the rows of machines |
| The kernel's counters per socket | Segments with acknowledgements | A dump takes seconds with a million sockets, and closed sockets are missing. Kept for the totals of a run |
| Write system calls | One number per process | No kinds, and no reads |
| Counters at the links | Kinds, directions and seconds, on any platform | **Chosen.** It lacks acknowledgements and handshakes |

The difference is large. In a default devnet the producer sent 351 data packets and 450 segments per block, and a relay, which mostly receives, 133 and 411.
Compare a target that came from an interface with the rows of machines.

**Kinds are numbers until the report names them.** A table of the packages' constants would make the report import every protocol package.
The handlers' function names were no use, because relays wrap all handlers in one closure. The numbers are part of the wire format, so old histories keep their meaning.

**CPU time has two views.** A machine's counters include the network stack, the disk and the hypervisor, but on one shared machine they are one row.
A role's processes have their own user and kernel time, against the cores that `GOMAXPROCS` and throttles allow. The first version gave only shares, and showed
a producer with 32 cores as 0% busy, so the table also gives the cores used.

**Series are stored in columns.** A thousand outputs must fit in 64 MiB. With columns and 100 ms samples, 165 s of the main job took 38 KB on the producer's host, 31 KB on a host of light
nodes, and about 10 KB more for each relay.

**A table covers consecutive blocks with equal behavior, size and limits.** One table per `[[block]]` gave 26 for `irregular-blocks`. One per label would
have needed new labels, and a labelled block is rebuilt, which changes the load.

**The reference clock is on the reader host.** Submissions are now corrected like every other event. The bound on the error was already the sum of the two worst hosts.
The producer's host also generates a block 1 s before it is due, and no longer while the previous one is dispersed. Neither gain was measured on separate machines by itself.

## What failed

- Limits on counts put a map into `Submission`. The malicious producer compared submissions through `sync.Map.CompareAndDelete`, which compiles and then panics.
  The packages' tests passed. The rehearsal of `promises` found it.
- Servers count once a second, so a period under a few seconds takes on its neighbors' traffic. In `padding`, a burst's bytes appear under the 4 KiB block that follows it.
  That benchmark therefore bounds the whole run.

## The live page in a stall

The figures described the newest block that had a height. In a stall no block gets one, so they kept showing the last healthy block. They now describe the newest block that is past sampling.
The alarm at the start came from probing nodes that had not been started. The text on a rejection always named a proof; it now quotes the light nodes' own reasons.

## Ending a run while receipts are pending

A producer behind a delay of 300 ms and a `settle` of 100 ms reproduced it: three blocks that every light node had were reported as foreign headers, and as missed.
The runner looked for the headers only of submissions that had been retried. It now does so for each one without a receipt. That cannot be complete, because a block may be certified after the search,
so the checker lets a pending submission explain one later header. The final scan had the same race: a block is owed only if it was certified before the scan began.
