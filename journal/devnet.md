# The devnet: a shared timeline instead of a coordinator

One launcher has to run 20 processes on a laptop, 275 on one large machine and 1,000 machines with power loss, without
running commands remotely and without disturbing what it measures. All figures here come from an 8-core machine that other
work kept overloaded, so CPU times and sizes mean more than latencies.

## Coordination

A coordinator that sends "kill" and "pause" to agents was rejected on paper: it is a remote command channel, a partition
cuts it off, and a restarted agent needs its state resent. Instead a scenario compiles, deterministically, to a timeline,
and every process derives its state from that timeline and the start time. A restart replays the past events. A local
devnet is a plan with one host, so both modes run the same code.

The cost is that no host sees all verdicts during the run. One host stops as soon as every verdict is in; several wait for
the whole `settle` time. And the reader host cannot know which blocks P1 covers, so it tries to rebuild every certified
block that may be available, and the checker decides afterwards which failures count.

## Faults without root

Kill, pause and disk faults come from outside the process. A failing disk is `RLIMIT_FSIZE` set to 0, which needs no
mount; logs go through a pipe so that they still work. Delay and partitions would need `tc` and namespaces, so they wrap
the dialer instead, in a separate command that honest deployments never run. A server that a scenario does not touch runs
the operators' command.

## Overhead

Swarms append verdicts to their own history files, and the runner follows those files, so a verdict costs no request. Costs
come from each process's `/metrics`, about 40 times per run and at most 20 scrapes per second on average. With 266
processes and 500 light nodes the runner used 0.07 core-seconds per block of 64 KiB and 63 MiB; the nodes used 20.

## Runtime settings of the children

By default every Go process assumes that it owns all cores. With 24 storage nodes, 8 relays and a 1 MiB block per second, in
alternating runs:

| Servers' `GOMAXPROCS` | Storage CPU per block | Relay CPU per block | Largest storage process | p99 |
|---|---|---|---|---|
| 8 | 1.73 s, 1.79 s | 0.69 s, 0.71 s | 78 MiB, 66 MiB | 596 ms, 906 ms |
| 2 (chosen) | 0.62 s, 0.74 s | 0.28 s, 0.30 s | 41 MiB, 47 MiB | 416 ms, 283 ms |

The guess that swarms need a larger `GOGC` was wrong. For 2,000 light nodes and 64 KiB blocks, background marking is 3% of
the profile. In one pair of runs `GOGC=400` gave 1.93 instead of 2.08 core-seconds per block, for 502 instead of 338 MiB.
Memory is the scarcer resource at 50,000 nodes, so the default stays.

## What went wrong

- A producer killed between certification and its reply left an available header with no submission, which the checker
  reports as missing evidence, and a retry can put the same bytes at a second height. The first fix compared commitments
  after a successful retry, and so missed a producer that never returns. The runner now reads unexplained heights at the end
  and matches their digests.
- Clock probes restarted their fast schedule when the timeline began. By arithmetic, 1,000 hosts would have sent the
  producer's host 4,000 requests per second during the first block. They now back off once, from an interval that grows
  with the number of hosts.
- Ports were counted per address, but HTTP APIs always bind to 127.0.0.1, so hosts at `localhost` and `127.0.0.1` collided.
- A restarted swarm has lost its stores. Under their old IDs its nodes would owe verdicts on blocks that they can no longer
  know about, so they take new IDs, and the runner records when the old ones ended.
- The live page asked the producer for its withheld cells through a route that nobody had built. It now derives them from
  the timeline, as colluding nodes do.
