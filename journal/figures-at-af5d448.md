# Figures at af5d448

Commands are arguments of `dasnet devnet`, and `SHARED` stands for `--share-signature-checks`.

## One machine

`REF` stands for `SHARED --storage 200 --relays 64 --light 50000 --block-size 8MiB --interval 4s`. The machine has 32 vCPUs without
AVX-512, and 128 GiB. Its memory was written once before the runs, because a hypervisor's first page faults are slow. The commit is aba7dd4 or later.

| `REF --scenario` | Target | Measured | Commit 680bb75 |
|---|---|---|---|
| `relay-third-killed --blocks 10`: blocks 2 to 4, no fault | 1.5 s | 1.95 s | 2.16 s |
| Its first block | 3 s | 2.2 s | 2.3 s |
| Its failover | 4 s | 11.5 s; best run 7.3 s | 42.0 s, and missed verdicts; best run 34.7 s |
| From the fourth block of the failover | 2.5 s | 2.5 s | 31.4 s |
| Its core-s per block: storage, relays, light nodes | | 25, 44, 38 | 24, 76, 58, without shared checks |
| `relay-pause` | 6 s | 6.7 s | |
| `burst --blocks 14` | 8 s | 32 s; no block missed | |
| `relays-stalled --blocks 14`, after they resume | 8 s | 32 s\*; no block missed | |
| `storage-crash` | 2.5 s | 4.8 s\*, against 3.4 s without the fault | 3.2 s, in an earlier run |
| `selective-disclosure` | | **Overloaded**\*; stopped after 142 s | |
| `light-recovery` | 10 s | 20.7 s. The next block took 42 s, and 8 nodes missed it | 15.5 s, in an earlier run |
| `bad-encoding` | 10 s | **Overloaded** and out of memory | |

The first five rows give the worst of three alternating runs. \* Other machines took CPU time from the host.

## Small networks

These ran on 8 vCPUs with AVX-512, at commit 3e78804. `SMALL` stands for `SHARED --storage 12 --relays 21 --light 11000 --blocks 18`, whose fault-free p99 is 1.1 s.

| Command | Target | Three runs | Commit 680bb75, one run |
|---|---|---|---|
| `SMALL --scenario relay-third-killed` | 3.3 s | 3.2, 3.4, 3.9 s | 7.4 s |
| `SMALL --scenario burst` | 7.7 s | 18.3, 18.7, 22.8 s | 22.7 s |
| `SMALL --scenario relays-stalled`, including the 12 s | 20.8 s | 19.0, 20.7, 22.1 s | |
| `--scenario catch-up-with-delay`: the last node's backlog | 10 s | 5.5, 6.0, 6.3 s | |

No block was missed. In the burst the cores are saturated, half of the time in the kernel.

With a third of the relays obstructing samples, the target for the slowest verdict is 20 s. It took 2.4 s in `relays-corrupt-samples`,
28 s in `relays-drop-samples` and 39 s in `relays-drop-some-samples`, where the worst p99 was 1.1, 11.7 and 13.6 s.

With 500 light nodes, `wide-area` (100 ms round trip) has a p99 of 0.56 s, and `mobile-links` 0.82 s.

## Costs

| Cost | Target | Measured | Command |
|---|---|---|---|
| Light node per block: held, down, up | 4, 20, 1 KiB | 4,063, 18,962, 85 B; 19,446 and 346 B with a failover | `--relays 21 --light 3000 --blocks 40`; `REF` |
| Light node's CPU time per block | 2 ms | 2.2 ms | the first of these |
| Light nodes per further relay core | 20,000 | 7,200, from 0.55 ms per node and block | [overload](../docs/performance.md#overload) |
| Relays' CPU time in the 20 s after a third fail | 1.5 x | 1.18 to 1.29 x | `REF --scenario relay-third-killed` |
| Relay's peak memory | 512 MiB | 513 to 717 MiB; over 1 GiB in overload | the same |
| Storage node's peak memory | 300 MiB | 158 MiB; 245 MiB in a burst | the same; `burst` |
| Extend, commit and prove, against Celestia's construction | 0.2 x | 43–46 against 169–172 ms on one core, at commit 7199f79 | `go test -C experiments ./celestia -bench . -cpu 1,32 -count 3` |

![The p99 of each block through a failover](failover-at-af5d448.svg)
