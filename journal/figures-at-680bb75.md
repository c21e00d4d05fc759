# Figures of commit 680bb75

These are the measurements of the design with 32 circuits.

The reference load is an 8 MiB block every 4 s, with 200 storage nodes, 64 relays and 50,000 light nodes. Without faults, dasnet
carries it with a p99 of 1.8 to 1.9 s on one 32-core machine, and of 2.0 s on one-core servers. Neither set-up has the spare CPU time
for a burst of blocks, or to lose a third of the relays at that rate: see [overload](#overload).

Latency runs from a block's scheduled submission to a light node's "available", and a missing verdict counts as infinite. Figures are
single runs unless several are given. Commands are arguments of `dasnet devnet`, and `REF` stands for
`--storage 200 --relays 64 --light 50000 --block-size 8MiB --retention 2m`.

## One machine

The machine has 32 AMD EPYC vCPUs with AVX2 but no AVX-512, and 128 GiB. It is virtual and shares its host; steal time was at most 2.3%
in these runs, and 35% overloads it. Its memory was written once before the runs, because a hypervisor's first page faults overload the
first blocks. Rows that name 4 or 8 cores ran on an 8-vCPU machine with AVX-512. The commits are a85bbcb or later.

Light nodes share no verification result, only tables that depend on the network file. Servers write to disk, and swarms keep their
nodes' stores in memory.

### The reference load

The target is a p99 of 4 s. In three runs of `REF --blocks 50`, all 2,500,000 verdicts were "available".

| Run | p50 | p99 | Worst block's p99 | Slowest verdict |
|---|---|---|---|---|
| 1 | 1.48 s | 1.95 s | 2.17 s | 2.18 s |
| 2 | 1.41 s | 1.82 s | 2.01 s | 2.03 s |
| 3 | 1.41 s | 1.85 s | 2.07 s | 2.08 s |

The load takes 70 of the machine's 128 core-seconds per block. 99.9% of the certificates had the Schnorr form. Faulty signers can force
the BLS form, which takes a light node 349 instead of 67 µs. To fit 64 GiB, add `--retention 40s --env swarm:GOGC=50`, which shortens
the servers' 60 s block cache.

### Other targets

| Target | Measured | Command |
|---|---|---|
| A third of the storage nodes killed: twice the p99, at most 4 s | 3.20 s on that block, against 1.83 s before | `REF --scenario storage-crash` |
| Rebuild with that third down: 2 s | 0.47 s at most | the same |
| p99 2 s at 100 ms round trip | Worst block 0.70 s, with 12 storage nodes, 6 relays and 500 light nodes on 4 cores | `--scenario wide-area` |
| p99 4 s on mobile links | Worst block 0.95 s, at that size | `--scenario mobile-links` |
| Light node per block: 4 KiB held, 20 KiB down, 1 KiB up, 2 ms CPU | 4,063 B, 19,900 B, 170 B, 0.5 ms. Intervals above 5.5 s add about 2 KB of beacons per 8 s | `REF --blocks 50` |
| Storage node: 1.1 MiB disk, 1.5 x received, 300 MiB resident | 1.0 MiB, 1.3 x, 210 MiB. A relay has 401 MiB resident | the same |
| 10,000 light nodes per relay core | 10,700, from 0.37 ms per further node and block. 7,400 with the 64 relays' fixed cost | [scaling](#scaling) |
| Light node process: 40 MiB | Peaks of 26 to 28 MiB on 8 cores | `dasnet light` with 6 storage nodes and 6 relays, through faults and catch-up |
| Rebuild from light nodes with 30% churn: 10 s | **Missed.** 15.5 s; the next block's p99 is 12.9 s | `REF --retention 10m --scenario light-recovery` |
| Last rejection of a bad encoding: 3 s | 2.5 s with colluding storage nodes and honest entries. **Missed** when 200 honest storage nodes decode it too (3.3 to 4.0 s), and when a third of the entries hide the proof | [security](../docs/fault-model.md) |
| Catch-up: newest in 2 s, all in 30 s | 0.08 s and 9.1 s on 4 cores. A node that kept running without a network first waits up to 4.5 s for its next dial | `--scenario light-catch-up` |
| Extend, commit and prove in half the time of Celestia's construction | 43–46 ms against 169–172 ms on one core; 9.3–9.8 against 24–27 ms on 32, at commit 7199f79 or earlier | `go test -C experiments ./celestia -bench . -cpu 1,32 -count 3` |

[journal/roofline.md](roofline.md) compares each stage with the hardware's limit.

### Scaling

| `REF --blocks 8 --light` | p99 | Core-s per block: storage | relays | light nodes |
|---|---|---|---|---|
| 5,000 | 0.98 s | 18.7 | 10.0 | 2.4 |
| 20,000 | 1.30 s | 17.6 | 14.8 | 9.3 |
| 50,000, the means of the three runs above | 1.87 s | 18.0 | 26.9 | 24.9 |
| 1,000,000, extrapolated | | 18 | 380 | on their own devices |

In short runs the first block sets the p99. A million light nodes would need 96 relay cores and 40 Gbit/s toward the light
nodes, before any headroom for failovers.

| `REF` with | p99 | Core-s per block: storage, relays, light nodes | Download per light node |
|---|---|---|---|
| `--block-size 64KiB --blocks 6` | 1.26 s | 3.8, 20.2, 24.6 | 15,775 B |
| `--block-size 32MiB --blocks 4 --interval 10s --storage 100 --retention 30s` | 4.31 s | 36.7, 67.6, 40.5 | 23,480 B |

### Commands

Medians of three, including process start, on `--storage 200 --relays 64 --light 100 --no-load`. A new `dasnet light` has its first
verdict after 135 ms.

| Block size | `submit`, until certified | `get` | `get --offset 0 --length 1` |
|---|---|---|---|
| 1 B | 112 ms | 74 ms | 61 ms |
| 64 KiB | 120 ms | 74 ms | 59 ms |
| 1,000,003 B | 213 ms | 91 ms | 65 ms |
| 8 MiB | 693 ms | 119 ms | 72 ms |

### Against the baseline

Alternating runs of `--storage 24 --relays 8 --light 3000 --blocks 8` on 8 of the 32 vCPUs:

| Commit | p99 of three runs | Worst block |
|---|---|---|
| `baseline` | 790, 845, 929 ms | 956 ms |
| 13882d1 | 492, 528, 601 ms | 607 ms |

## Separate machines

The producer, each storage node and each relay has its own one-core virtual machine, and 20 machines with 8 cores hold the 50,000
light nodes. Traffic crosses a user-space tunnel on those cores, and processor speeds differ by up to a factor of 2. Blocks have
8 MiB. The scenarios are in `scenarios/multi-machine/`, [devnet.md](../docs/devnet.md) has the method, and the commit is 18b02ad for the
first four rows and a9e90b1 for the others.

| Phase | Interval | Target | Measured |
|---|---|---|---|
| Fault-free | 4 s | p99 1 s | **Missed.** p50 1.33 s, p99 1.96 s, worst block 2.07 s. A network's first block takes 3.0 to 6.5 s |
| 100 ms round trip | 4 s | p99 2 s | 1.84 s |
| 67 storage nodes lose power during dispersal | 4 s | twice the p99 | 1.60 s, then 1.99 s; no block lost |
| Last rejection of a bad encoding | 12 s | 3 s | **Missed.** 4.9 s, and 8.5 s with 21 silent entries |
| 67 storage nodes and 21 relays partitioned | 8 s | | 24.3, 20.5, 13.5 and 6.3 s, then 3.2 s at most; no block missed |
| Honest blocks after withholding | 4 s | | 2.54 s at most |
| Honest blocks after selective disclosure | 8 s | | 3.58 s at most |
| Rebuild from light nodes with 30% churn | | 10 s | **Missed.** 14.6 s |

Per block, a storage node uses 0.11 s of CPU time and a relay 0.50 s. With its tunnel, the median relay's machine is about 40% busy.
A light node uses 0.75 ms and downloads 20,099 B.

The one run on 1,000 one-core machines used commit 2c2f5d5, which carried 12,500 light nodes with a p99 of 0.9 to 1.2 s and gave no
verdicts with 50,000. The table above confirms the fixes with the same server machines; they have not run on 1,000
([journal](multi-machine.md)).

### Four-core relays

At commit fe6df2e, 64 relays had four cores each, and the 200 storage nodes shared 12 machines with 8 cores. No block was missed.

| Run | p99 |
|---|---|
| Fault-free at 4 s | 1.85 s. A light node downloads 20,405 B and uses 0.81 ms: every certificate had the BLS form, presumably because samples overtook the Schnorr form |
| 21 relays partitioned for 31 s at 4 s, without storage nodes | 6.0 s, then 2.5 s, then 1.9 s at most |
| Four blocks within 750 ms, in `bad-encoding` and its variant | 4.5 and 5.6 s for the first of them |

## Overload

When a third of the relays fail, light nodes replace 70% of their circuits, and the other relays carry 1.5 times the load. With enough
spare CPU time that costs seconds. Without it, blocks stay "unknown", and fraud proofs arrive late. No verdict was wrong in any such
run. At the reference load, give each relay four cores.

| Run | Worst block's p99 |
|---|---|
| `--scenario relay-crash`, `relay-pause` and `churn`, 500 light nodes on 4 cores | 0.7, 2.9 and 0.7 s |
| `--scenario light-sleep --light 2000`, 8 cores | 0.7 s |
| `REF --scenario light-churn` | 2.7 s; no block missed |
| `REF --interval 8s --scenario relay-crash` | 17 and 28 s in two runs, and 2.1 s three blocks later; no block missed |
| The same at 4 s | **Overloaded**: about 4% of the nodes still lacked that block 45 s later, when the run ended |
| `REF --interval 8s --scenario churn`, which replaces servers too | **Overloaded** for five blocks, and some nodes had not caught up at the end. Then 4.8, 3.7 and 2.2 s |
| `REF --retention 10m --interval 10s --scenario selective-disclosure` | 3.3 s; no block missed |
| `REF --retention 10m --interval 8s --scenario bad-encoding`: four blocks within 750 ms | 24 to 32 s; 23 to 31 s on one-core relays |
| One-core servers, 67 storage nodes and 21 relays partitioned at an interval of 4 s | **Overloaded**: 86% to 89% of the verdicts during the partition, and none by the end of the run, after the heal |
