# The reference load on 1,000 machines

The sections are in chronological order. [Confirmation on 286 machines](#confirmation-on-286-machines) covers all scenarios, and
[Second run on 286 machines](#second-run-on-286-machines) has newer figures for some.

## Questions

On one machine all nodes compete for the same cores, and share one disk and loopback. That leaves three questions.

1. With every server on its own machine and a real network between them, what is the p99, and do P1 to P5 hold through
   power loss and partitions?
2. Does the 1 s p99 hold once nodes stop sharing cores?
3. A saturated 32-core machine shows a retry storm: late verdicts cause entry changes and new circuits, which delay the
   next verdicts. Does it also occur on separate machines?

## Set-up

The producer, 200 storage nodes and 64 relays each get a one-core machine, and 734 more hold 68 light nodes each. The
reader host, which rebuilds blocks and runs the guessers, has 8 cores. Traffic passes through a user-space tunnel that
uses the machine's only core. The scenarios are in `scenarios/multi-machine/`.

## Predictions

Written before any run on more than one machine. The fault-free estimate adds up 250 ms at the producer (extension, fsync
and sending), 250 ms for forwarding, verification and votes, 350 ms for three relay hops (a relay receives 40 MiB and sends
27 MiB per block) and 100 ms for 68 light nodes on one core.

| Phase | Target | Prediction |
|---|---|---|
| Fault-free, at 12 s and at 4 s alike | p99 1 s | p50 0.95 s, p99 1.3 s: a miss, because each node waits for the slowest of its relays |
| 100 ms round trip | p99 2 s | p99 1.9 s |
| 67 storage nodes lose power | twice the fault-free p99 | p99 2.0 s, because the certificate needs all other 133; no block lost |
| Rebuild with those nodes down | 2 s | 0.5 s |
| 67 storage nodes and 21 relays partitioned | | p99 6 s on the first block, under 2.5 s from the third; no block missed |
| Withholding, selective disclosure | no false "available" | none |
| Honest blocks after those attacks | | p99 5 s, under 5 dials per light node, and no lasting retry storm |
| Last rejection of a bad encoding | 3 s; promise 10 s | 2.5 s; 7 s with silent entries |
| Linkability, one relay | under 1.25 x chance and 52% | 1.0 x chance and 50.0% |
| Linkability, 6, 13 and 21 of 64 relays | f^3: 0.05%, 0.7%, 3.2% | 0.4%, 2.5%, 7% |
| Recovery from light nodes, 30% churn | 10 s; promise 30 s | 18 s, of which 8 s rebuild 1.6 million circuits |
| CPU per block | light node 2 ms | light node 1.5 ms, storage node 0.12 s, relay 0.3 s |
| Dials in the fault-free run | | under 0.1 per light node |
| Clock error, size of all histories | 50 MiB | 10 ms, 40 MiB |

## Rehearsal on 24 one-core machines

Six storage nodes, six relays, ten machines of light nodes, and 8 MiB every 4 s. Each row is one run.

| Run | Result |
|---|---|
| `total-power-loss`, 680 light nodes | Every check passed, and all 37 blocks read back. Two power losses on all storage nodes, about 10 s each: p99 11.7 s. Partition: 5.2 s on its first block, then 1.4 s. Replaced machine: under 0.8 s. The delay was applied after the run had ended |
| `steady`, 780 nodes per relay, started at once under a 100 ms round trip | 2,345 of 4,680 nodes never got a header, also after the delay ended. 122,880 dials; over 120,000 accept queue overflows on each of two relays |
| The same with the admission timeout described below | Worse: no verdict from block 9 on, 102,389 dials, and no idle time on the relays |
| `attacks`, 780 nodes per relay | A retry storm. No wrong verdict, but P3 was violated, with rejections after 52 s and never |
| `linkability`, 780 nodes per relay, starts spread over 29 s | One dial per node in start-up instead of 3.8. Relays saturated once blocks began, so the run was stopped |
| `attacks`, 195 nodes per relay, first 12 blocks | p99 0.8 to 1.6 s. Last rejection 1.7 s, and 7.4 s with silent entries |

The second row has this cause: relays pace `accept`, so clients wait in the kernel's queue. Once its delay exceeds the dial
timeout it holds only abandoned connections, and retries keep it full. The attempted fix accepted at once, paced the HTTP
handler, and answered 503 after 3 s. It admitted more circuit rebuilds than relays could serve, and was not kept. All
later runs on this page include it, so it may have aggravated their storms. The lock-out remains unfixed.

## Results on 1,000 machines

Commit 2c2f5d5, plus spread starts and that admission timeout. 999 one-core AMD EPYC virtual machines and a 4-core reader
host were held for 25 minutes, 9.7 of them for start-up. Machine speeds can differ by a factor of 2. Each scenario ran once,
and all histories take 28 MiB. Because of the rehearsal, `faults`, `attacks` and `linkability` ran with `--light 12500`.

| Phase | Light nodes | Prediction | Result |
|---|---|---|---|
| Fault-free, at 12 s and at 4 s | 50,000 | p99 1.3 s | **No "available" verdict at all.** A retry storm began in start-up: 7.1 million dials in 89 s. Certificates still took 0.5 s |
| Fault-free blocks of `faults` | 12,500 | | p99 3.7 s on block 1, 1.7 s on block 2, then 0.87 to 1.22 s |
| 100 ms round trip (blocks 18 to 20) | 12,500 | p99 1.9 s | p50 1.02 to 1.24 s, p99 1.10 to 1.34 s, maximum 1.46 s |
| 67 storage nodes lose power | 12,500 | p99 2.0 s | p50 1.00 s, p99 2.19 s, maximum 2.24 s; no block lost |
| Rebuild with those nodes down | | 0.5 s | 0.11 to 0.41 s |
| Partition (blocks 27 to 31) | 12,500 | 6 s, then 2.5 s | **p99 16.3, 18.6, 14.4, 10.4 and 6.5 s**, maximum 22.8 s; no block missed |
| Withholding, selective disclosure | 12,500 | no false "available" | none in 50,000 verdicts |
| Honest blocks after those attacks | 12,500 | p99 5 s | **p99 13.5 s after withholding; a storm to the end of the run after selective disclosure**, 25 dials per node |
| Last rejection | 12,500 | 2.5 s | 3.6 s and 4.1 s |
| ... with 31 of 64 entries silent | 12,500 | 7 s | **P3 violated: 4,901 nodes took over 10 s, and 4,702 of them stayed "unknown"** |
| Linkability, one relay | 12,500 | 1.0 x, 50.0% | 1.04 x chance (at most 1.12 x), 50.15% (at most 50.73%); control 100%. No recovery uploads |
| Linkability, 6, 13 and 21 relays | 12,500 | 0.4%, 2.5%, 7% | 0.70%, 3.4%, 9.0%; on renewed circuits 0.15%, 0.95%, 3.6% |
| Recovery, 8 MiB | 50,000 | 18 s | **Not exercised**: a storm in start-up left the block unsampled. The erased servers then certified a second header at height 1, which violates `one-certificate` |
| Recovery, 2 MiB | 12,500 | | **P1 violated: not rebuilt within 30 s.** The mass reconnection became a storm of 1.5 million dials |
| CPU per block in `faults` | 12,500 | 1.5 ms, 0.12 s, 0.3 s | light node 4.1 ms (17 share a process), storage node 0.12 s, relay 0.49 s |
| Bound on the clock error | | 10 ms | 23 to 182 ms, and about 300 ms with 50,000 nodes |

A fault needed 10 to 24 s to reach all machines, so the labels of `faults` do not match the faults, and the table gives
block numbers. For the same reason the power loss cannot be attributed to the peak of one block.

Mean stages in `faults`: submit 25 ms, extend 51 ms, disperse 416 ms, verify 25 ms, fsync 9 ms, certify 102 ms, exit 141 ms,
middle 404 ms and entry 371 ms. The relay stages overlap.

## Answers

1. At a quarter of the light nodes the p99 is about 1.1 s. Power loss and the partition lost no block and no verdict, and
   no run had a wrong verdict. P2, P4 and P5 held. P1 failed in recovery from light nodes, and P3 with 31 silent entries.
2. The 1 s p99 does not hold on these machines. Half of it is spent before the certificate, mostly in dispersal.
3. The retry storm also occurs on separate machines, and did not end by itself in any run.

The predictions were wrong because they counted bytes and cryptography, not packets. In the storm a relay's machine spent
14% of its time in user code, 54% in the kernel and 32% in the hypervisor, while light nodes' machines were 80% idle. Even
195 nodes per relay keep it 40% to 50% busy. A node without an entry dials 1.6 to 3 relays per second and never backs off
further, so each relay gets 600 to 1,200 dials per second or more, and has no time left to serve an admitted node. Six relays
hid this in the rehearsal, because the number of parallel dials grows with the roster. The next step is exponential
backoff once a node has tried the whole roster, tested with 64 relays. It has not been tried.

The P3 violation is not due to load, because the next block's p99 was 1.4 s. From reading the code: an audit passes with
the beacons of 23 relays, and 31 colluders supply those among themselves. Audits protect P3 only against a third of the
relays. With six relays, "just under half" is a third, so the rehearsal passed.
[Security](../docs/fault-model.md) already states this limit, so that block of `attacks` exceeds the assumption of P3.

## Scenario changes after the first run

- **Silent entries.** 31 of 64 exceeded the third that P3 assumes, so that block tested nothing that is promised. Only 21
  colluders now attack it, and the other 10 follow the protocol. All 31 still attack the other blocks. The result with 31
  stands above as the point where P3 stops holding.
- **Power loss at a known peak.** The hosts' own clocks stop the 67 storage nodes with SIGSTOP 300 ms into block 5, during
  dispersal, and the power loss follows within 30 s. A stopped process syncs nothing more, so the writes that were unsynced
  at the peak are dropped. Until the power loss the kernel still acknowledges packets, which a dead machine would not.
- **Delay and partition** cannot be timed that way. Blocks with their own label cover 28 s or more of each transition, so the blocks
  labelled `round-trip-100ms` and `partition` see the whole fault. The failover falls into `partitioning`.
- **Recovery** destroys the copies after 16 s instead of 7 s. A run counts only if the block's last verdict precedes that.

## Rehearsal with 64 relays and 50,000 light nodes

The producer, 18 storage nodes and 64 relays each had a one-core machine, and 12 machines with 8 cores held the light nodes.
Blocks have 8 MiB. Each row is one run, all on the same machines, whose speeds can differ by a factor of 2. A list gives the
p99 of consecutive blocks. No run had a wrong verdict.

| Run | Commit | Interval | Result |
|---|---|---|---|
| Fault-free | 4278ec1 | 4 s | **4.1**, 2.5, 2.0, 2.0, 2.2, 2.1 s. The median relay is 41% busy, and 18% without blocks. Over all runs the first block took 3.0 to 4.6 s |
| A third of the storage nodes loses power | 4278ec1 | 4 s | 2.2, 2.0, 1.9 s; no block lost |
| 21 relays and a third of the storage nodes partitioned | 4278ec1 | 4 s | **Collapse:** 17% available on the first block, none from the sixth; 1.2 million dials |
| The same, with a limit on dials under congestion | 7bf9519 | 4 s | **Collapse, and no recovery within 65 s of the heal;** 1.4 million dials |
| The same partition | 4278ec1 | 8 s | **20.7, 12.8**, 5.3, 4.2, 3.1, 5.3 s; no block missed; 26,060 dials |
| Recovery from light nodes, 30% churn | 4278ec1, 66ab15f | | Rebuilt in 12.9 s and in 13.2 s |
| Two consecutive bad encodings, then the other attacks | ac80b83 | 4 s | **Collapse that lasted to the end. P3 violated,** first by a rejection after 10.3 s |
| Bad encodings, 24 s apart | 5bd15d6 | 12 s | **P3 violated:** last rejections after 10.0 and 11.5 s, and after 19.0 s with 21 silent entries; then a retry storm |
| The same, with smaller fraud proofs that are sent on demand | 66ab15f | 12 s | Last rejections after 7.0 and 5.9 s. **With silent entries 10.02 s, so one node violates P3.** The next block has 4.3 s; no block missed; 53,565 dials |
| Honest blocks after withholding | 7bf9519 | 4 s | 2.7, 2.3, 2.4 s |
| Honest blocks after three selective disclosures | 7bf9519 | 8 s | **17.7, 10.7, 5.1**, 4.0 s against a limit of 4 s. P1, P2 and P4 held; no block missed; 2,597 dials |
| Linkability, 14 blocks | ac80b83 | 4 s | P5 held. One relay: 0.99 x chance (at most 1.07 x), and 49.9% on pairs. 6, 13 and 21 relays: 0.52%, 2.1% and 5.8%. The guessers took 134 s and 4.4 GiB on 8 cores |

- **The partition at 4 s** first exceeds the relays' capacity: the 43 survivors have no idle time 4 s after it begins, while few nodes
  dial. Audits then fail, and the dials that follow keep the relays saturated. The light nodes' machines reached their limit of 20,000 open
  files and over 90% CPU in the storm, which may have prolonged it.
- **A fraud proof** had up to 181 KB, which is 141 MB for a relay's 780 nodes, and every new connection received the recent proofs again.
  The two fixes were measured only together.
- **Linkability at 4 s** kept the median relay 66% to 94% busy under churn, and the crash of one relay raised the p99 to 15 s.

The scenarios therefore keep 4 s for the fault-free phase, the delay, the power loss and withholding. Linkability has 6 s, the
partition and selective disclosure 8 s, and bad encodings 12 s, in a scenario of their own. Intervals between those in the table were not
tried, so these may not be the shortest possible. No limit changed, and the failures at 4 s stand as misses.

## No second run on 1,000 machines

The requirement is one run on 1,000 machines, and then a confirmation of each fix at the smallest size that reproduces its fault. That run
was made, so a prepared second one was dropped. The faults arise at one-core relays with 780 clients and 264 links each, which takes every
server on its own machine, but not 734 machines of light nodes. **The fixed code has therefore never run on 1,000 machines.**

## Confirmation on 286 machines

Commit a9e90b1. The producer, 200 storage nodes and 64 relays each had a one-core virtual machine, and the reader host had 8 cores. 20 machines
with 8 cores held the 50,000 light nodes, in 3 processes each (only the planner was built with `MaxSwarmSize` 834), and no process
reached its limit of open files. The machines were held for 26 minutes, 3 of them for start-up, which is 182 core-hours. Their speeds
can differ by a factor of 2. One relay was profiled, and one machine of light nodes logged at debug level.

Blocks have 8 MiB. Each scenario ran once, except `linkability`: in its first run the tunnel between the reader host and one relay was
down, and the reader host's replacement came too late for the guessers. In the repetition a machine of light nodes was the reader host.

The predictions were written beforehand for the dropped run, that is for commit 66ab15f with 68 light nodes on each one-core machine.
They precede the fix for selective disclosure. Those marked * are from the top of this page.

### Latency

Seconds until "available". p50 and p99 cover all verdicts of a phase, and "worst" is the highest p99 of one block.

| Phase | Interval | Blocks | Predicted p99 | p50 | p99 | Worst | p99 of consecutive blocks |
|---|---|---|---|---|---|---|---|
| Fault-free, from the first block | 12 s | 3 | 3.5, then 1.7 | 1.89 | **3.36** | 3.88 | 3.88, 2.15, 2.00 |
| Fault-free | 4 s | 8 | 1.7 | 1.46 | **2.00** | 2.11 | |
| 100 ms round trip | 4 s | 5 | 2.1 | 1.46 | 1.91 | 1.92 | |
| 67 storage nodes lose power during dispersal | 4 s | 1 | 2.5 | 1.51 | 1.75 | 1.75 | |
| ... while they are down | 4 s | 7 | 2.5 | 1.40 | 1.89 | 1.94 | |
| ... while they restart | 4 s | 4 | | 1.48 | 1.81 | 1.93 | |
| 21 relays and 67 storage nodes partitioned: failover | 8 s | 4 | 25; under 6 from the fourth | 6.08 | **23.21** | 24.31 | 24.31, 20.46, 13.45, 6.27 |
| ... rest of the partition | 8 s | 3 | under 6 | 2.20 | 3.01 | 3.24 | 3.24, 2.60, 2.58 |
| ... from the heal | 8 s | 4 | | 2.48 | 2.93 | 3.01 | |
| ... from 32 s after the heal | 8 s | 2 | | 2.47 | 3.00 | 3.01 | |
| The same partition | 4 s | 29 | none | | **collapse** | | see below |
| Honest blocks after withholding | 4 s | 3 | 2.5 | 1.79 to 1.91 | | 2.54 | 2.36, 2.54, 2.20 |
| Honest blocks after selective disclosure | 8 s | 4 | 18; 4 on the fourth | 2.11 to 2.41 | | 3.58 | 3.58, 2.90, 2.87, 2.53 |
| Honest block after each bad encoding | 12 s | 3 | | 1.56 to 2.27 | | 2.79 | 2.28, 2.32, 2.79 |
| `linkability`, with churn and a relay crash | 6 s | 14 | | 2.25 | 5.76 | 6.30 | |
| ... its first run | 6 s | 14 | | 2.36 | 6.14 | 9.68 | |
| Honest block after the recovery | | 1 | | 3.24 | 4.91 | 4.91 | |

A range gives the p50 of single blocks. The first block of a run had a p99 of 2.95 to 3.88 s, and the slowest verdict of the failover took 30.2 s.

### Promises

| Measure | Prediction | Result |
|---|---|---|
| Power loss, and partition at 8 s | No block lost or missed | None. All 67 machines lost power while their nodes were stopped |
| Rebuild in `faults` | 0.5 s* | 0.04 to 0.30 s for 26 blocks. 33 reads, some while the nodes were down, took at most 0.41 s |
| Rebuild in `steady` | | 0.33 to 0.40 s before the delay, and at most 1.02 s with 100 ms round trips |
| Withholding | No false "available" | 0 in 50,000 verdicts |
| Selective disclosure | No false "available" | 0 in 150,000 verdicts |
| Last rejection of a bad cell and of a bad row | 6 s | **4.33 and 4.32 s** against a target of 3 s; p50 3.04 and 3.05 s |
| ... with 21 silent entries | 9.5 s | **9.89 s**; p50 3.99 s. P3 held by 0.11 s, and the rehearsal missed it by 0.02 s |
| Recovery from light nodes, 30% churn | 15 s | **14.6 s** against a target of 10 s and a promise of 30 s. The last verdict came at 3.3 s, and the copies were destroyed at 16 s |

Linkability has no recovery uploads. Parentheses hold the lower and the upper one-sided 95% bound.

| Coalition | Prediction | Identifies the asker | ... on renewed circuits | Decides a pair |
|---|---|---|---|---|
| One relay | 1.0 x chance, 50.0% | 0.94 x chance (0.87, 1.02) | 1.06 x (0.83, 1.34) | 49.81% (49.24, 50.39) |
| 6 relays | 0.5% | 0.56% (0.54, 0.58) | 0.11% (0.08, 0.14) | 50.44% (50.31, 50.57) |
| 13 relays | 2.1% | 2.48% (2.44, 2.52) | 0.89% (0.82, 0.97) | 51.66% (51.52, 51.79) |
| 21 relays | 5.8% | 6.40% (6.34, 6.47) | 3.51% (3.36, 3.66) | 54.47% (54.34, 54.60) |
| All relays (control) | | 99.89% | | 99.996% |

The one-relay row has 24,109,312 and 20,796 trials. Of the experiments that the P5 check excludes, a relay that also sees all connection
times reached 2.74 x chance, a relay decided 70.3% of the pairs among cells that it served itself, and 21 relays identified 14.7% of the askers in catch-up.

### Verdicts and checks

No run had a wrong verdict.

| Scenario | "Available" or "rejected" verdicts | Dials after start-up | Clock error bound (predicted 10 ms*) | Histories | Violated checks |
|---|---|---|---|---|---|
| `steady` | 1,150,000; none missed | 0 | 16 ms | 2.7 MiB | **`latency`**: 8 blocks over 1 s |
| `faults` | 1,450,000; none missed | 32,332 | **3,484 ms** | 3.9 MiB | **`latency`**: 4 blocks, through the clock error |
| `linkability` | 697,398 | 13,557 | 19 ms | 10.2 MiB | none |
| ... its first run | 697,083 | 13,384 | 25 ms | 10.2 MiB | **`P5`** (no trials) and **`evidence`** (no end event), without a reader host |
| `attacks` | 450,000; none missed | 12,859 | 41 ms | 2.2 MiB | none |
| `recovery` | 112,000 | 469,271 | 10 ms | 1.4 MiB | none |
| `bad-encodings` | 400,000, of which 150,000 "rejected"; none missed | 50,479 | 28 ms | 1.7 MiB | none |
| Partition at 4 s | **257,396 of 1,600,000** | 1,952,830 | **1,729 ms** | 4.7 MiB | **`no-block-missed`**: 29 blocks. **`latency`**: 1 block, through the clock error |

- All histories take 37.0 MiB (predicted 40 MiB*), and those of the six scenarios alone 22.1 MiB.
- Each large clock error comes from one partitioned storage node's machine, for a reason that was not investigated. Every other host's
  error is at most 61 ms, and under 10 ms on the machines of light nodes. The checker adds the bound of the two worst hosts to every
  latency, so blocks with a p99 of 1.72 to 3.11 s violate the limit of 4 s.
- In `linkability`, 91 verdicts (249 in the first run) stayed "unknown" after the relay crash. None of those nodes was still online at the last block.

### Costs

| CPU per block | Prediction* | `steady` | `faults` | Busy time of the machine in `steady` (median, maximum) |
|---|---|---|---|---|
| Producer | | 0.11 s | 0.14 s | 16% |
| Storage node | 0.12 s | 0.11 s | 0.14 s | 15%, 26% |
| Relay | 0.3 s | 0.52 s | 0.72 s | 42%, 57% |
| Light node | 1.5 ms | 1.19 ms | 1.73 ms | 11%, 15% |

Mean stages in `steady`, half of whose blocks had the delay: submit 34 ms, extend 67 ms, persist 3 ms, disperse 378 ms, verify 21 ms, fsync 9 ms,
certify 98 ms, exit 333 ms, middle 561 ms and entry 451 ms. The relay stages overlap. At 4 s without the delay, the certificate took 0.47 to 0.80 s (predicted
0.5 s*), and the median verdict about 0.9 s more (predicted 0.45 s*). A light node downloaded 20,593 bytes per block and uploaded 195.

### The partition at 4 s still collapses

This run had the groups of `faults`, no power loss, and 32 blocks. The partition began at 13 s, during block 4, and was healed by 46 s. Blocks 4
to 10 became available at 41,721, 20,503, 20,330, 15,063, 7,718, 2,045 and 16 nodes, and **the other 22 blocks at none. The network had not recovered 86 s after the heal.**
Every block was certified and read back. Dials are those of 250 logged nodes.

| Time | Dials per node | State |
|---|---|---|
| 13 to 40 s | 0.7 | The 43 remaining relays have no idle time from 16 s on. The exit circuits of one grow from 27,000 to 61,000 |
| 40 to 60 s | 16 | Audits time out, beginning before the heal, and cause 84% of the dials. The 21 healed relays are saturated from 48 s on |
| 60 to 80 s | 3.5 | Fewer dials, as the overload detection intends, but every relay stays saturated. One has 4,901 clients |
| 80 to 100 s | 8.2 | 310 new searches for an entry begin, and 86 searches reach their twelfth dial |

The relays' capacity is thus exceeded first, and dials follow. The machines of light nodes did not cause it: they were at most 59% busy until 44 s, though
at the end the median was 79% and the maximum 96%. Three causes may keep the relays saturated, none confirmed by an experiment:

- The detection needs 12 slow dials per node, which is 600,000 dials in all.
- One greeting within 1.2 s clears the detection, so the next search dials quickly again.
- Sample timeouts grow with the backlog of blocks, from 0.3 to 3.2 per node and second.

### Answers after the fixes

1. With every server on its own one-core machine, 50,000 light nodes get 8 MiB every 4 s with a p99 of 2.0 s. P1 to P5 held in their scenarios, P3 with
   almost no margin. Power loss costs neither a block nor latency. A partition of a third of the relays is survived at 8 s, but not at 4 s.
2. The 1 s p99 does not hold. Most of the time is now spent after the certificate.
3. The retry storm no longer occurs in start-up, after the attacks at these intervals, or in recovery. It still occurs, and did not end, once the load
   exceeds the capacity of the remaining relays.

Most predictions for this run were within 20%. Power loss and rejections were about 25% to 30% faster than predicted, and the block after
selective disclosure 5 times faster.

## The partition at 4 s with retry shedding

Commit b37b976 sheds retries while three blocks are incomplete, and keeps the congested state until a block completes. It ran once on 102 machines:
the producer, 18 storage nodes and 64 relays with one core each, a 2-core reader host, and 50,000 light nodes on 18 machines with 8 cores and one
process each. There were 50 blocks of 8 MiB. 21 relays and 6 storage nodes were partitioned from 14 s to 44 s.

**The network still collapsed, and had not recovered 160 s after the heal.** Blocks 1 to 3 had a p99 of 3.41, 2.65 and 2.06 s. Blocks 4 to 11 became
available at 49,997, 37,967, 37,866, 36,022, 29,645, 18,874, 8,417 and 561 nodes, and the other 39 at none, which violates `no-block-missed`.
No verdict was wrong, and every block was certified and read back. There were 1,416,495 dials. The table covers 277 logged nodes.

| Time | Dials per node and second | Sample timeouts per node and second | State |
|---|---|---|---|
| 10 to 50 s | 0.04 | 0.1 | The median remaining relay is 94% to 100% busy from 16 s on |
| 50 to 70 s | 0.85 | 1.1 | The only wave of dials follows the heal. The logged machine reaches its limit of 20,000 open files |
| 70 to 130 s | 0.13 | 2.1 | The median relay has no idle time |
| 130 to 200 s | 0.02 | 2.3 | The same. The median machine of light nodes is about 68% busy |

The change removed the second wave of dials, but the relays stay saturated without it. On the profiled relay the queue of old heights grew from 6
at 44 s to 54 at 200 s, and 89,390 requests for old samples were dropped as unavailable. The median storage node went from 14% to about 55% busy.
Two causes are possible, and neither was confirmed by an experiment:

- Shedding counts only blocks with at least one verified sample. The one node that was inspected lacked all 32 samples of blocks 28 to 50.
- Relays may keep fetching and extending old blocks for the backlog.

## The partition at 4 s with shedding of old samples

Commit 7199f79 addresses both possible causes: shedding also counts blocks without a verified sample, and a congested relay drops requests for old
samples that need a shard's transfer. The previous run was repeated once on 20c145a, with the same scenario and machine sizes. The partition lasted from 13 s to 44 s.

**The network still collapsed, and had not recovered 160 s after the heal.** Blocks 1 to 3 had a p99 of 3.35, 2.74 and 2.18 s. Blocks 4 to 7 became
available at 3,852, 4,165, 3,775 and 546 nodes, and the other 43 at none, which violates `no-block-missed`. No verdict was wrong, and every block
was certified and read back. Rates are per node and second, from 277 logged nodes, whose machine again reached its limit of open files.

| Measure | b37b976 | 20c145a |
|---|---|---|
| "Available" verdicts from block 4 on | 219,349 | 12,338 |
| Dials | 1,416,495 | 1,543,563 |
| Wave of dials, at a rate of 0.85 | 50 to 70 s | 30 to 50 s |
| Rate of sample timeouts | 2.3 (130 to 200 s) | 2.6 (130 to 180 s) |
| Busy time of the median storage machine, 130 to 200 s | about 55% | about 19% |
| Busy time of the median relay machine, from 48 s | 100% | 100% |
| Old heights queued on the profiled relay | 54 at 200 s | 46 at 197 s |

The change removed the load on storage nodes, and the profiled relay dropped 84,943 requests as `old_height_congested`, but the relays' machines stayed saturated.
The collapse came earlier. The partition also began about 1 s earlier, before block 4 was sampled, so one run cannot attribute that to the change.

The relay processes used only about a quarter of their cores: 1.06 s of CPU per 4 s block over all relays, and 25% in profiles between 139 and 195 s.
Of the profiled time, 20% read clients' messages, 16% wrote to clients and 14% served samples in the archive. The rest of the machines' busy time
was not attributed. The network tunnels, which run on the same core, probably take it, in which case the packet rate sustains the overload.

## Second run on 286 machines

Since a9e90b1, light nodes verify a Schnorr certificate, circuits move to a new entry, entries push audits, and fraud proofs are cheaper.
One 32-core machine cannot answer the following questions, because its own cores saturate first. The predictions precede the run.

| Question | Why it needs separate machines | Prediction |
|---|---|---|
| 1. Does P3 hold in the unmodified scenario `bad-encoding` with 8 MiB blocks and 50,000 light nodes? | It submits four blocks within 750 ms, which is more than 10 s of work for 32 cores | Yes: the last rejection takes 9.5 s with silent entries, and 4 s otherwise. The same in `bad-encodings` |
| 2. What are the p99, a light node's bytes and CPU time, and the share of Schnorr certificates in `steady`? | Signing rounds and relay hops depend on real round trips, and on servers that share no core | p99 1.8 s, and 1.9 s at 100 ms; 20,000 B; 0.7 ms; over 90% |
| 3. Does a partition of a third of the relays at a 4 s interval still cause a lasting collapse? | The collapse arises at one-core relays, for which every packet is costly | No: a p99 of 20 s during the failover, and recovery within 30 s of the heal |

The layout was that of the first run on 286 machines, again with 3 processes on each machine of light nodes. The machines were held for
38 minutes, which is 271 core-hours, and their speeds can differ by a factor of 2. One relay was profiled. In runs 3 and 5 to 9, one machine
of light nodes logged at debug level. No run had a wrong verdict.

| Run | Commit | Scenario | Violated checks | Dials | Relays' busy time | Relays' steal time | Light machines' steal time |
|---|---|---|---|---|---|---|---|
| 1 | 18b02ad | `bad-encoding` | **`evidence`**, `P3`, `no-block-missed`, `latency` | 2,868,025 | 94%, 97% | 26.5%, 28.8% | 4.1%, 16.6% |
| 2 | 18b02ad | `steady` | `latency` (1 s) | 0 | 40%, 59% | 5.0%, 16.3% | 0.8%, 6.7% |
| 3 | 18b02ad | Power loss, then the partition, at 4 s | **`no-block-missed`**; `latency`, through a clock error bound of 3.9 s | 1,339,091 | 79%, 88% | 20.5%, 25.0% | 2.2%, 7.0% |
| 4 | 18b02ad | `bad-encodings` | `latency`: 6.48 s on the first block | 25,340 | 34%, 51% | 3.7%, 10.8% | 0.7%, 10.8% |
| 5 | a85bbcb* | `bad-encoding` | **`P3`**, `no-block-missed`, `latency` | 2,098,485 | 94%, 96% | 26.6%, 29.0% | 3.2%, 9.1% |
| 6 | 7cfce43* | `bad-encoding`, stopped after block 16 | **`P3`**, `no-block-missed`, `latency`, `evidence` | 1,879,772 | 90%, 95% | 25.0%, 28.8% | 3.6%, 16.6% |
| 7 | 834429d* | `bad-encoding` | **`P3`**, `latency` | 413,916 | 52%, 66% | 9.2%, 20.5% | 1.4%, 4.2% |
| 8 | 834429d | The partition at 4 s | **`no-block-missed`** | 1,210,444 | 94%, 98% | 26.3%, 28.7% | 2.4%, 9.8% |
| 9 | 13882d1* | `bad-encoding` | **`P3`**, `no-block-missed`, `latency` | 457,517 | 52%, 65% | 9.2%, 18.8% | 1.5%, 7.0% |

Percentages are those of the median and the worst machine, and busy time includes steal time. Steal time rises with a relay's own load: the median
saturated relay of run 3 spent 27% in user code, 43% in the kernel and 30% in steal time. Its process got 21% to 25% of the core.

\* With a change to the adversary. In run 1 **no mis-encoded block was published**, because the producer waited for each colluding relay to encode the
block, and saturated relays exceeded its timeout of 20 s. Colluders now conceal an uncertified block at once and encode it afterwards. The scenario is unchanged.

### Fault-free load and power loss

| Measure | a9e90b1 | Prediction | 18b02ad |
|---|---|---|---|
| p50, p99 and worst block at 4 s | 1.46, 2.00, 2.11 s | p99 1.8 s | 1.33, **1.96**, 2.07 s |
| The same with a 100 ms round trip | 1.46, 1.91, 1.92 s | p99 1.9 s | 1.43, 1.84, 1.92 s |
| p99 of the first block | 3.88 s | | 3.76 s |
| Light node's download and upload per block | 20,593 and 195 B | 20,000 B | 20,099 and 179 B; 4,063 B held |
| CPU time per block: light node, relay, storage node | 1.19 ms, 0.52 s, 0.11 s | 0.7 ms | 0.75 ms, 0.50 s, 0.11 s |
| Schnorr certificates | | over 90% | 99.6% of 1,150,000 |
| p99 with 67 storage nodes without power: at the peak, while down, during the restart | 1.75, 1.89, 1.81 s | | 1.60, 1.99, 2.01 s; no block lost |

The delay reached all machines during block 12, so six of the seven blocks labelled `transition` had it too. Their p99 was 1.62 to **2.13 s**, which
misses the target of 2 s on two blocks. The costs include three blocks at 12 s; counters interpolated over 18 blocks at 4 s give about 19,500 B and 0.64 ms.

In `bad-encodings`, P3 held. The last rejections took **4.90 and 3.90 s** (before: 4.33 and 4.32 s), and **8.52 s** with silent entries (before: 9.89 s).

### The burst in `bad-encoding`

Blocks 3 to 6 are submitted from 16 s to 16.75 s, and 21 entries conceal the fraud proof of block 6.

| Run | Change | Nodes that had not rejected block 6 after 10 s, and at the end | Last rejection of the later bad blocks | Honest blocks |
|---|---|---|---|---|
| 1 | | Not published | Not published | Collapse: block 3 available at 72%, block 18 at none |
| 5 | The adversary | 8,607 and 7 | 17.7 to 47.3 s, and one node never | Collapse: block 3 available at 46%, block 13 at none |
| 6 | A relay serves one client at a time, and yields before each packet and each accept | 11,271 and 9,053 | 3.6 to 8.4 s | Blocks 3 to 5 and 9 available at 94% to 99%, block 13 at 1% |
| 7 | No yield before a packet; accepts queue behind waiting clients; audits bypass the queue; fraud claims are checked without the ledger | 9,433 and 0; the last after 55.4 s | 1.5 to 4.5 s | None missed. p99 22.6 to 29.1 s in the burst, then 3.7 s at most |
| 9 | Stale beacons count as congestion; fewer false hints | **9,099 and 5** | 0.9 to 3.2 s | None missed. p99 23.0 to 31.2 s in the burst, then 3.5 s at most |

- **Lock convoys sustained the collapse.** In run 3, three goroutine dumps of one relay each showed over 1,100 goroutines waiting for the entry's mutex,
  among them the readers of other relays' links. The median remaining relay had 39 MB unread on those links, and beacons share them. In run 5 the convoy
  was already in the first dump after the burst, and later dumps showed convoys on other mutexes.
- **Run 6 starved the clients.** The unread data fell to 5 MB or less on the inspected relay, a colluder, but nearly all its readers waited for the semaphore.
  Ten other relays had 3,800 to 6,600 connections each. From reading the code: a scheduler round admitted one connection and one packet, a connection
  needs several, and an unanswered audit causes more dials.
- **In runs 7 and 9 the storm ends by itself,** about 28 s after the burst. The four changes of run 7 were measured only together.
- **P3 still fails on block 6.** Beacons expire at most nodes 4 to 7 s after the burst, at honest entries too, and nodes dial 7 to 8 times each on average.
  The inspected relay's accept queue was full from 23 s to at least 33 s. From reading the code, the colluders' clients then detect congestion and keep their entry.
- **Five nodes of run 9 never rejected block 6.** The cause was not confirmed. A congested node dials once per 12 to 18 s, and beacons stop claiming
  a proof once eight newer ones exist, which was at about 113 s.

### The partition at 4 s

| | Run 3 (18b02ad) | Run 8 (834429d) |
|---|---|---|
| Partition | 65 to 97 s | 12 to 45 s |
| Nodes at which its blocks became available, after the first | 59%, 60%, 55%, 44%, 18%, 1%, 0% | 86% to 89%, with a p50 of 15 to 20 s |
| Blocks after the heal | 0% | 81%, 68%, 51%, 42%, and falling to 0% on the 18th |
| No recovery within | 99 s of the heal | 87 s of the heal |

Every block was certified and read back. The remaining relays are saturated within 4 s, in run 3 at only 0.04 dials per node and second after the failover, and
one relay's middle circuits grew from 36,000 to 61,000. The wave of dials came 27 s into the partition in run 3, and about 15 s after the heal in run 8.

Late in run 8, all 1,044 clients of the inspected relay waited for the semaphore, and its links again held 42 to 81 MB of unread data: the frames of other relays
alone exceeded its capacity. The priority for connected clients also has a cost. During the partition that relay's clients grew only from 793 to 974, whereas
those of the relay in run 3 grew from 865 to 1,406, so nodes without an entry wait longer. The partition at 8 s was not repeated with it.

### Answers of the second run

1. No. P3 fails for 18% of the nodes on the block that is concealed during the burst, and holds on the nine other provable blocks and in `bad-encodings`.
2. A light node needs 37% less CPU time and stays under 20 KiB, but the p99 is unchanged at 2 s. `steady` was not repeated after the relay's changes.
3. Yes. The collapse is slower, but it still did not end.

The predictions for questions 1 and 3 were wrong. The changes since a9e90b1 saved the light nodes' CPU time, whereas the limit here is that of the relays, which fell by 4%.

## Relays with four cores

**Question.** The unmodified scenario `bad-encoding` (`--storage 200 --relays 64 --light 50000 --block-size 8MiB --interval 8s --retention 20m`) violates P3 on
one-core relays, because its burst of four blocks overloads them. Does P3 hold when relays have the headroom that docs/performance.md requires?
One machine with 32 cores cannot supply that headroom. Prediction: yes, with the last rejection after 9 s with silent entries, and within 4 s otherwise.

Commit fe6df2e, unmodified, on 98 virtual machines. Each relay had its own machine with 4 cores. The other machines had 8 cores: 12 held the 200 storage nodes,
20 held the 50,000 light nodes in one process each, and the producer and the reader had one each. The machines were held for 13 minutes, which is 113 core-hours,
and their speeds can differ by a factor of 2. Each scenario ran once. No run had a wrong verdict or a missed block.

| Run | Scenario | Violated checks | Dials | Relays' busy time | Relays' steal time | Light machines' steal time |
|---|---|---|---|---|---|---|
| 1 | `bad-encoding` | `latency` (4 s) on block 3 | 24,141 | 9%, 17% | 0.8%, 6.2% | 1.1%, 2.7% |
| 2 | `bad-encoding-colluding-storage` | `latency` (4 s) on block 3 | 24,396 | 9%, 35% | 0.8%, 22.7% | 1.1%, 4.6% |
| 3 | 15 blocks at 4 s without faults | `latency` (1 s) on every block | 0 | 11%, 30% | 0.8%, 16.9% | 0.3%, 3.0% |
| 4 | Partition of 21 relays at 4 s | None | 24,882 | 12%, 28% | 1.2%, 10.6% | 0.5%, 1.8% |

Percentages are means over a run, of the median and the worst machine, and busy time includes steal time.

| Block | Measure | Run 1 | Run 2 |
|---|---|---|---|
| 6, with silent entries in the burst | Last rejection | **7.10 s** | **8.13 s** |
| 7, 8, 10, 11: a bad cell in each quadrant | Last rejection | 0.91, 3.38, 2.32, 2.29 s | 1.33, 3.66, 2.57, 2.67 s |
| 12, 14, 15: bad row, row root, column root | Last rejection | 2.22, 2.33, 2.68 s | 3.49, 2.68, 2.49 s |
| 17, 19: bad padding, storage nodes down | Last rejection | 0.39, 3.09 s | 0.85, 2.65 s |
| 16, with hidden roots | Verdict | Unknown at every node | Unknown at every node |
| 3, honest, in the burst | p99 | **4.46 s** | **5.63 s** |
| 4, 5: delayed delivery | p99 | 5.30, 6.22 s | 6.00, 7.36 s |
| 2, with forged fraud proofs | p99 | 2.22 s | 2.19 s |
| 1, 9, 13, 18, 20: honest | p99 | 2.18, 2.03, 1.87, 2.03, 2.23 s | 1.71, 1.85, 1.76, 1.96, 2.29 s |

- **Without faults the p99 is 1.85 s,** and 1.90 s on the worst block, against 1.96 s on one-core relays. A block's p50 is at most 0.15 s below its p99.
  The storage nodes' mean `disperse` stage took 1.43 s.
- **Run 3 sent no Schnorr certificate,** against 99.6% when each storage node had its own machine. The shares in runs 1, 2 and 4 were 15%, 6% and 1.4%.
  The cause was not determined. In run 3 a light node downloaded 20,405 B and used 0.81 ms of CPU time per block.
- **The partition caused no collapse.** It lasted from 13 s to 44 s. The p99 was 5.96 s on the block of the failover (maximum 6.88 s), 2.49 s on the next,
  and 1.57 to 1.89 s on the other 27. The `latency` check covers only the three blocks before the partition. Unlike the earlier partitions, this one
  included no storage nodes, because they shared machines.

**Answer.** Yes. P3 holds on all ten provable blocks of both scenarios, but the burst still delays its honest block beyond the limit of 4 s. Relays with 2 or 3 cores
were not measured. The commit, the producer's cores and the layout of storage and light nodes also differ from the runs on one-core relays.

## Question for the redesigned sampler

On one machine, relays, storage nodes and light nodes compete for the same cores, so a failover there measures the machine. Do
one-core relays, for which every packet is costly, now survive a failover and a burst at the real block rate, and does P3 hold in
the burst of `bad-encoding`? The smallest cluster that showed the collapse answers it: 64 one-core relays, 18 storage nodes and 18
eight-core machines of light nodes.

Predictions: fault-free 1.5 s; a third of the relays killed 4 to 6 s; a third of both partitioned 6 to 8 s; five blocks at once 5 to
7 s; the last verdict 4 s after a pause of 12 s; the hidden bad block rejected within 8 s.

## Results for the redesigned sampler

[docs/performance.md](../docs/performance.md#separate-machines) has the figures. The predictions were wrong for one-core relays.

| Run | Relay cores | Scenario | Result |
|---|---|---|---|
| 1 | 1 | `overload` | 2.4 to 2.6 s without faults, at 50% to 75% busy. The burst never drained. 39 KB per node and block instead of 19 |
| 2, 3 | 1 | `bad-encoding`, `overload` | Invalid: the previous run was still stopping, so nodes started after the first blocks. With 50,000 nodes joining under load, 2% got any "available", and P3 was violated on every block |
| 4, 6 | 4 | `bad-encoding` | No block missed. P3 held in run 6 only |
| 5, 8 | 4 | `overload` | No block missed |
| 7 | 4 | `light-recovery` | 10.1 s |
| 9 | 1 | `overload` | 31 KB per node and block. 94% or more of the nodes got each block of the burst, but the backlog had not drained when the stall began, and grew from then on |

- **Run 1.** The fastest relays finished their backlog and answered polls as prompt. Nodes then timed out on the slowest ones, and relays
  marked those down. Each replacement circuit requested every outstanding block again. A relay now reports load for up to 30 s after a
  backlog, and meanwhile needs four times as long to mark a peer down. Run 9 shows that this reduced the extra replies without ending them.
- **Run 4.** On each of the three blocks, the lowest late node was on one machine, which had the most steal time (half of its busy time) and
  twice the median retransmissions. That cause is not confirmed.
- **Runs 5 and 8.** The partition's median was 7.2 and 3.8 s, and its p99 18.6 and 16.2 s. In run 5 the stall itself counted as backlog. In both, nodes
  still remembered reports of load from the stall, because a node with all its verdicts does not poll. They then waited 5 s for each
  silent standby. A verdict now clears those reports.
- **Dials are no longer the problem.** Run 9 had 41,000, as many as the runs without overload. Commit 834429d had 1.2 million.

**Answer.** No for one-core relays: at over half busy they cannot take 1.5 times the load, and a burst drains too slowly. They need fewer
bytes or wake-ups per block, not another rule. Yes for four-core relays.
