# Reports that cannot look better than the run

## Problem

At 680bb75 five kinds of run gave figures that were better than the truth.

| Run | Reported | Cause |
|---|---|---|
| 6 of 10 blocks labelled, 8 to 12 s each under a 4 s limit | passed, 0 blocks exempt, p99 225 ms | One field held both the producer's behavior and the label, so a labelled block was not "honest" |
| Half of the submissions refused | 8,991 B per block instead of 17,845 | Costs were divided by scheduled blocks |
| Swarms killed for lack of memory | 15,000 of 50,000 verdicts, p99 0.7 s | Any signal counted as a user's experiment, and the nodes were recorded as offline |
| No node received the withheld header | P2 and P4 passed | Silence counted as "unknown" |
| "Available", then "unknown" | not checked | |

## Decisions

- **Honesty is a field of its own.** Counting every block that should become available was rejected, because it includes
  blocks that a malicious producer delays for 8 s on purpose. A history of 680bb75 lacks the field, so its labelled blocks are
  still left out.
- **A block can have its own limit,** also a delayed one. Limits by label were rejected: a labelled block is rebuilt during the
  run, which adds load to the burst or failover that is being measured. An outage's blocks get the longest wait plus the 8 s of
  the target for paused relays. One limit covers all blocks of an outage, so it is loose for the later ones, most of all in
  `partition-long`.
- **Costs are divided by delivered blocks.** Withheld and rejected blocks now raise the cost per block instead of lowering it.
- **A killed swarm fails the run,** and in a run of fixed length its nodes stay in the denominator. An exit status cannot tell the
  kernel's SIGKILL from a user's, and the kernel's log needs privileges. The `oom_kill` counter of `/proc/vmstat` needs none.
  It covers the whole machine, so a user's kill after an unrelated out-of-memory kill is attributed to the kernel.
- **Retractions.** Checking published verdicts alone would have missed the known fault: a node that deletes a verdict after a
  clock step publishes nothing. The swarm therefore asks each node again when it stops.

## Resources

Memory was the largest of about 40 scrapes, and a scrape fails when the process is overloaded, which is when its memory peaks.
The runner now reads the high-water mark and the CPU time from `/proc`, the latter also at the bounds of each fault's window.
Peaks are therefore not comparable with those of 680bb75, which can only be lower.

`relay-third-killed` has its fault after 16.6 s, so 20 fault-free seconds do not exist. The time after the repair was rejected as a
baseline, because a network that has not recovered would improve its own ratio, and so was the first block, whose warm-up would do
the same. The baseline is the whole intervals in between (12 s there), scaled to 20 s.

## Rate limits

Generous limits for every run would be simplest, but a timing counts only in the default configuration. The devnet therefore starts
from the defaults and raises only what its timeline needs. The reference load and `burst` run on the defaults.
