# The cost of a mis-encoded block

## Problem

With 50,000 light nodes on one machine, a mis-encoded block needed about 250 core-seconds and broke P3 ([overload](overload.md)). This entry
covers that path except for audits and failover. All figures are for 8 MiB blocks on a busy Zen 5 machine, so compare only within a row.
Benchmarks are medians of five alternating runs on one core with AVX-512 disabled. Nothing here ran with 264 servers.

## Servers

`dasnet devnet --scenario NAME --block-size 8MiB --storage 24 --relays 9 --light 50` on 4 cores, with temporary log lines. The times run from the
scheduled submission until the last honest relay has the proof. They are single runs, and **the differences are within the noise**.

| Defect | Proof, bytes | `bad-encoding`, ms before and after | `bad-encoding-colluding-storage` |
|---|---|---|---|
| Cell in quadrant 0, silent entries | 107,879, then 34,183 | 2,518, 2,817 | 2,845, 2,372 |
| Cell in quadrant 0 | 107,879, then 34,183 | 679, 460 | 372, 343 |
| Cell in quadrant 1 | 107,879, then 107,623 | 530, 523 | 259, 231 |
| Cell in quadrant 2 | 107,623 | 707, 471 | 205, 506 |
| Cell in quadrant 3 | 107,623 | 539, 401 | 417, 205 |
| The same, a third of the storage nodes down | 107,623 | 429, 481 | 215, 168 |
| Row | 107,623; before, also 107,911 | 708, 744 | 293, 407 |
| Row root | 107,623 | 546, 866 | 599, 414 |
| Column root | 107,623 | 505, 576 | 347, 254 |
| Column root, hidden | none exists | | |
| Padding | 710 | 658, 535 | 421, 176 |

The first row is slow because that scenario submits three honest blocks in the preceding 750 ms. Every time includes the attackers' own work:
the producer and then each colluding relay encode the block before any honest server sees its header.

Most suspicions were wrong. No pull timeout or fsync is on the path, and a server receives about one copy of the proof. Often only the few
nodes with the root list decode, because their proof arrives while the others wait for the missing systematic row. These costs were real:

| Change | Before | After |
|---|---|---|
| Prove a wrong row root from the leaf hashes at hand, instead of repairing 256 columns. An honest block takes 36 ms | 142 ms, 92 MB allocated | 60 ms, 5 MB |
| With inconsistent rows, stop at the first strip, and build paths without the square's right half | 26 ms, 10 MB | 20 ms, 5 MB |
| A subtree proof waits 1 s per MiB for a line proof. The runs above never lost this race, but a test does | 164 KB to 1.1 MB per light node | 108 KB |
| Only a proof's finder notifies all storage nodes (counted for 264 servers and one finder) | 69,000 notices | 18,000 |
| An attacker hashes its square once instead of twice | 78 ms | 56 ms |
| A refused row ends the wait for the systematic rows | 16 ms or more, by the timeout's formula | none |

A producer that withholds the root list can still force the large proof, which then spreads up to 1 s later than before.

108 KB is what a producer can always force. Proving cells under their own line's root needs the wrong leaf, which a server knows only if it was
sent the wrong cell in a half-row that it needed. That holds for quadrant 0 when the producer sends every row, as a faulty one would.

## Verifying a proof

`go test ./internal/square -run '^$' -bench FraudProof -cpu 1 -benchmem`

| Change | Before | After |
|---|---|---|
| Pooled memory, and each leaf hashed once; the cells are the line's first half | 199 µs, 235 KB allocated | 164 µs, 80 B |
| Also a multiplier as the XOR of two table entries; the cells lie in both halves | 482 µs, 520 KB | 175 µs, 1.2 KB |
| The prover chooses a whole half, which needs no erasure locator | 175 µs | 158 µs |
| Cells under their own line's root | 158 µs | 79 µs |

The multiproof already used the vector lanes. Hashing is now 60% of the time and the repair 15%.

A message of 108 KB costs both ends of a link 100 µs together, mostly in AES-GCM and the kernel, and allocates nothing. Copies are 2% of
the link's time, so they stayed. A swarm that received 1.9 GB of proofs allocated 56 MB of buffers in its whole run. A relay's writer
still holds 320 KiB of pooled buffers while a full socket blocks it, and only the pacing of the broadcast limits the kernel's queues.

## Beacons

Signatures are the largest part: 27% of a swarm's time in a run with five mis-encoded blocks, even after this change.
`internal/batchverify` keeps 32 multiples of each key (5 KiB, built on first use) and draws 64-bit factors. The two were not measured separately.
Tests compare its handling of unusual points with `ed25519consensus`, which it replaced.

| Signatures | `ed25519consensus` | `batchverify`, which allocates nothing |
|---|---|---|
| 1 | 95 µs, 6 KB | 81 µs |
| 12 | 473 µs, 47 KB | 312 µs |
| 23 | 805 µs, 92 KB | 553 µs |

Not built: the library's point addition takes 240 ns, the affine one of `internal/keyagreement` 105 ns, and its AVX2 kernel 72 ns per lane.
Sharing those formulas should save another third, but needs our own decoding of points.

## Dials: unchanged

`BenchmarkDial` takes 520 µs and allocates 55 KB on both ends: X25519 29%, system calls 23%, allocation and garbage collection 16%, stack growth 6%.
A prototype that sent the upgrade request without `http.Transport` took 419 instead of 501 µs (medians of 25). That is 2 core-seconds for 25,000
dials, and TLS and proxies would need a second code path, so it was dropped.

## The race detector's crash

`go test -race ./internal/dispersal` sometimes crashes inside ThreadSanitizer. Go 1.26 runs all timers of a `testing/synctest` bubble on one race
context, even when several threads run them at once. A test without any of our code, in which 50 goroutines wait for timers that expire
together, crashed in three of three runs, and passed three of three with `-cpu 1`. Skipping waits of zero duration would remove only one trigger.
Use `go test -race -cpu 1` for packages that use `synctest`.
