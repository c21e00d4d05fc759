# The producer: persist, then sign

## Problem

The producer must have a block on disk before it signs, must never sign a height twice, and is the first stage of every
verdict's latency.

## From request to signed header

`go test -run '^$' -bench Submit8MiB -benchtime 40x ./internal/producer`, on 8 AMD EPYC cores and ext4, with other load
on the machine. The variants ran alternately, five times each; the table gives the median and range of their medians.

| Variant | Median | Range |
|---|---|---|
| Receive, then write and fsync, then extend | 18.6 ms | 15.4 to 21.7 |
| Write while receiving, fsync while extending | 12.5 ms | 9.7 to 13.1 |
| The same, and start writeback after each 512 KiB (chosen) | 11.7 ms | 9.2 to 12.6 |
| The chosen variant with a new body buffer per request instead of a recycled one | 13.4 ms | 10.4 to 14.0 |

The overlap is possible because the file needs no height until it is renamed. That rename and the directory's fsync are
the only disk work after extending, and take 0.4 ms.

Writing and syncing 8 MiB alone, median of 25: plain 8.5 ms, with early writeback 5.9 ms, `O_DIRECT` 9.1 ms, overwriting
a recycled file 3.4 ms. `O_DIRECT` halves the CPU time but is slower. Recycled files were not built: extending already
hides most of the fsync, so that even early writeback's gain is within the noise on this disk.

## A lost disk

The skip chosen here was later removed: see [heights-after-a-lost-disk.md](heights-after-a-lost-disk.md).

A producer with an empty disk asks a quorum for the highest header, but a node that is down may know a higher one.

| Option | Result |
|---|---|
| Wait for every storage node | One crashed node stops the network. |
| Continue after the quorum's highest header | May sign a height twice. |
| Run up to 32 heights ahead, and skip 32 | The first version. Review showed that its next height lies beyond the 32 that nodes accept above their head, so no block would be certified again. |
| Run up to 15 heights ahead, and skip 15 (chosen) | 15 known uncertified headers, 15 skipped and the new one make 31. |

Asking once at the start was wrong too. In the `light-recovery` scenario every disk is wiped. The producer saw an empty
network, light nodes then brought height 1 back, and 15 s later the producer signed height 1 again. Asking before each
signature would put a round trip to every server on the critical path, so a background task polls every 500 ms until the
first certificate and while a block is overdue.

Open: nodes refuse the producer's next height if it is more than 32 above their head. That can follow repeated disk
losses without a certificate between them, or the loss of every disk when light nodes return a high header and no block
can be recovered.

## Block rate

The first version waited `min_block_interval` between any two signatures, so each block of a backlog waited 250 ms
although nodes accept bursts. A token bucket of 15 has the same sustained rate and delays no shorter burst.

## Repeated submissions

The OP Stack's batcher repeats a failed put, which during an outage would fill the pipeline with copies. A submission
therefore joins a pending block with the same commitment, or one that was certified after its submitters left. The
second kind at first never expired, so a late repeat could get the receipt of a pruned block. It now expires after a
quarter of the retention period.
