# Runtime tuning held to the 20% test

## Problem

The servers carried four mechanisms that work around the Go runtime or bbolt: raw socket system calls, huge page advice, a controller
of the garbage collector, and a log in front of the ledger's database. Each may stay only if it improves a target's figure by 20% with
every server on its own machine.

## Method

The machine had 8 shared cores and a load average of 30 to 90, so only CPU time is compared. No run had a server on its own machine.

Separate devnets, even with the same binary, differed by up to 25%. Five devnets at once starved each other and gave nothing. What
worked was to vary the mechanism **within one devnet**: `--storage 36 --relays 6 --light 4`, a build in which the storage node's index
modulo 6 selects the variant, and CPU time from `/proc/PID/task/*/schedstat`. Each figure is the mean of six nodes, for two runs.

| Storage node, ms per 8 MiB block | Eight blocks, 4 s apart | Five at once |
|---|---|---|
| All three mechanisms | 78, 81 | 92, 104 |
| Ordinary system calls | 82, 87 | 96, 109 |
| No huge pages | 69, 77 | 72, 92 |
| `GOGC=10` instead of the controller | 79, 82 | 99, 102 |
| All three removed | 73, 84 | 79, 92 |

## Decisions

| Mechanism | What its removal costs by itself | Now in |
|---|---|---|
| Raw sockets | 6% of a storage node's CPU time. A relay with 50 clients went from 111 and 111 ms per block to 127 and 120 (separate runs) | `experiments/runtimetuning` |
| Huge pages | Nothing in the devnet, where they were a loss. A new process that extends one block uses 79 ms instead of 56 (four alternating runs). The 23 ms are 8% of the 0.3 s rebuild target. A warm `BenchmarkExtend` gave 23 to 26 ms with them and 24 to 29 without | the same |
| Collector controller | 1 ms per block. With a full cache a storage node has 184 to 192 MiB resident and a relay 210 to 215, against 185 and 208 in [server-memory.md](server-memory.md) | the same |
| Ledger log | A commit takes 1.7 ms where an append took 4.5 us (`go test ./ledgerlog -bench .` in `experiments`). A block needs two or three, and no caller waits for them | `experiments/ledgerlog` |

A fixed `GOGC` per role replaces the controller, because the default of 100 gave a storage node 307 MiB ([transport.md](transport.md)).

The guess that huge pages would pass was wrong. In a profile with them, zeroing new huge pages was the largest single item, 16 of 96 ms.
An earlier measurement had the opposite sign ([overload.md](overload.md)), and so did a burst into an empty cache with 18 servers on one core: 83 and
87 ms per block with the released binary, 110 and 117 after all changes, of which page faults were 20 and 30. The cost of a first touch
probably depends on whether the hypervisor has mapped the page.

The log had a second job: an update survived a killed process at once. A relay must still know a header if every server is killed
just after the receipt. A new header or fraud proof is therefore committed at once, and only the other facts wait up to 1 s.

`base/bufferpool` now holds the square's buffers too. Its two size-class pools were the same code twice. The bounded list for
block-sized buffers stays, because a collection empties a `sync.Pool` between two blocks.
