# What the live page cannot read from the history

The page summarized the history, which lacks two facts. The rejected options were judged on paper, not built.

## When a user's block was submitted

The devnet first learns of such a block from a light node's verdict, so it showed no latency.

| Option | Outcome |
|---|---|
| Measure from the first verdict | Rejected: it omits dispersal and certification |
| Parse the producer's `block certified` log line | Rejected: `--log-level warn` removes it, and its clock starts after extension and pacing |
| Put a proxy in front of the producer | Rejected: users would no longer test the real API |
| The producer reports `submitted_at` for its latest 1,024 heights | Chosen. It is in memory only, so a block that outlives a producer's restart still has no latency |

## When nodes were down

Health was probed only for an open page and never stored, so an outage left no trace.

| Option | Outcome |
|---|---|
| List the history's `Fault` records | Rejected: a SIGSTOP by hand, a restart by hand and a stall have none |
| Store the open page's probes | Rejected: a hidden tab does not poll, and the user is in a terminal while causing the outage |
| Probe in the background | Chosen, at no more than 50 requests a second on average, which is a probe every 5.5 s with 275 processes. Its CPU cost was not measured |

The first version dated an outage's end at the start of the probe that succeeded. A paused node answers a waiting probe when it
resumes, so that was up to 2 s early. The end is now the time at which that probe finished.
