# The reference load on 32 cores with AVX-512

Does one machine with 32 cores and 64 GiB carry 200 storage nodes, 64 relays and 50,000 light nodes? Every run is listed, and each ran once.
`X` stands for:

```sh
dasnet devnet --storage 200 --relays 64 --light 50000 --block-size 8MiB
```

## Set-up

Commit b37b976, on a virtual machine with 32 AMD EPYC vCPUs (family 26, model 2), 62.9 GiB of usable memory and no swap. The relevant CPU flags are
`avx2 adx bmi2 aes vaes vpclmulqdq sha_ni gfni avx512f avx512dq avx512cd avx512bw avx512vl avx512ifma avx512vbmi avx512_vbmi2`.
Transparent huge pages were set to `madvise`. The limit of 20,000 open files per process could not be raised.
A run was killed if `MemAvailable` fell below 1 GiB.

The free memory was written before every run, but that does not last: the guest kernel reports free pages to the hypervisor after 2 s. Writing 61 GiB
on all cores took 23 s on the new machine, 20 s after four idle minutes, and 4 to 8 s shortly after other work. Runs therefore include
an unknown amount of hypervisor page faults.

## Fault-free, one block every 4 s

| Run | `X --blocks 50` with | Result |
|---|---|---|
| 1 | `--retention 1m --env swarm:GOGC=50` | **Overloaded from block 1,** and out of memory after 7 blocks. The kernel took 31% to 50% of the CPU time. Steal time was about 20% in start-up |
| 2 | The same | 15 blocks with all 750,000 verdicts "available": p99 2.42 s on block 1, then 1.61 to 2.10 s. Then **out of memory,** as the 60 s block caches filled |
| 3 | `--retention 1m --env swarm:GOGC=25` | **Overloaded from block 1,** and out of memory after 8 blocks |
| 4 | `--retention 40s --env swarm:GOGC=50` | **All 2,500,000 verdicts "available": p50 1.41 s, p99 2.20 s, maximum 2.55 s.** The worst block was the first, with a p99 of 2.52 s |
| 5 | The same | All "available": p50 1.35 s, p99 2.16 s, maximum 2.75 s; worst block (the first) 2.72 s |
| 6 | The same | All "available": p50 1.44 s, p99 2.36 s, maximum 2.75 s; worst block (the eleventh) 2.65 s |

A retention under 60 s also shortens the servers' block caches: 40 s saves 5 blocks on each of 264 servers. Run 4 left 4.7 GiB available.
Runs 1 and 2 had the same command. In run 2 the kernel took 5% to 16%, and about 40% of the CPU time was idle. The hypervisor's page faults and
steal time probably explain the difference, but no experiment isolated them.

Run 4 started in 24.6 s, and had 3 dials after that. The certificate took 0.53 to 1.07 s, with a median of 0.61 s.

| Role | Processes | CPU per block, all processes | Received per process and block | Disk per process and block | Maximum resident |
|---|---|---|---|---|---|
| Producer | 1 | 0.16 s | 7.6 KiB | 1.0 MiB | 162 MiB |
| Storage | 200 | 14.73 s | 10.2 MiB | 1.0 MiB | 168 MiB |
| Relay | 64 | 26.69 s | 37.6 MiB | 1.0 MiB | 324 MiB |
| Light | 10 | 40.11 s | 96.8 MiB | 0 | 953 MiB |

That is 82 of the machine's 128 core-seconds per block. Per block, a light node used 0.80 ms of CPU, downloaded 20,301 bytes, uploaded 184 and held 4,063.

| Role | Mean time per stage |
|---|---|
| Producer | submit 19 ms, extend 9 ms, persist 2 ms |
| Storage | disperse 374 ms, verify 113 ms, fsync 30 ms, certify 101 ms |
| Relay | disperse 230 ms, verify 173 ms, exit 181 ms, middle 522 ms, entry 162 ms |

## Attacks

### Three bad encodings

`X --retention 10m --scenario scenarios/multi-machine/bad-encodings.toml` **violates P3, `no-block-missed` and `latency`.** No verdict was wrong.

| Block | Median rejection | Last rejection | Nodes over 10 s | p99 of the next honest block |
|---|---|---|---|---|
| Bad cell | 6.84 s | **19.6 s** | 13,908 | **7.54 s** |
| Bad row | 3.39 s | 7.69 s | 0 | 2.90 s |
| Bad cell, 21 silent entries | 5.28 s | **925 nodes were still "unknown" at the end** | 13,305 | **8.86 s** |

The machine had under 10% idle time for about 15 s after the first bad block and 20 s after the third, and the kernel took up to 63%. There were 73,002 dials.

### Selective disclosure

`X --retention 10m --scenario selective-disclosure-colluding-storage --interval 12s` passes P1 and `no-block-missed`, and **violates `latency`.**
None of the six selectively disclosed blocks became available at any node. The two steered blocks became available everywhere, with a p99 of 36.0 and
15.6 s, and were rebuilt in 88 and 126 ms. The honest blocks had a p99 of 2.24, **11.53** (after three simultaneous disclosures), 3.97, 3.31, 3.30 and 3.66 s.
There were 109,743 dials.

### Every kind of bad encoding

`X --retention 10m --scenario bad-encoding-colluding-storage --interval 12s` **collapsed, and ran out of memory after 6 of 20 blocks.** Block 1 had a p99
of 2.60 s. The block with a forged fraud proof became available at every node, with a p99 of 7.36 s. The scenario submits blocks 3 to 6 within 750 ms,
whatever the interval. They left no idle time, and used the remaining 26 GiB in about 12 s. At most 775 nodes had a verdict on any of them.
Only 7 nodes rejected the bad encoding within 10 s, so **P3 was violated.** No verdict was wrong.

## Faults

Figures of killed runs come from `dasnet check` on their histories. No verdict was wrong.

| `X` with | Result |
|---|---|
| `--retention 10m --scenario light-recovery` | P1 and `recovery` pass. The block was rebuilt in **20.9 s,** against a target of 10 s and a promise of 30 s. The next block had a p99 of **17.7 s.** 326,996 dials |
| `--retention 2m --scenario relay-crash --interval 6s` | From the crash on, p99 **31.8, 25.6, 19.6, 14.1, 9.1,** 3.3 and 2.1 s. **One node had no verdict on any of those seven blocks,** for an unknown reason. 39,085 dials. **Out of memory** after 9 of 10 blocks |
| `--retention 2m --scenario churn --interval 6s` | **Collapse.** Block 2 had a p99 of 9.3 s. Blocks 3 to 7 were available at 90%, 32%, 22%, 15% and 12% of the nodes when the machine ran **out of memory** |

## Answer

The machine carries the fault-free load with a retention of 40 s, at a p99 of 2.2 to 2.4 s. It has too little CPU and memory left for attacks and
faults: each of the six scenarios missed a limit or a target, even at a longer interval.
