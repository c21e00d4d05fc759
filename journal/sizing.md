# Sizing

## Problem

`docs/deployment.md` had one table, computed for one load. The large load has eight times the rate, and a small roster gives each server five times the shards.
`dasnet network show` now computes the figures, in package `sizing`.

## Formulas

Per block, with L the block's length in MiB, n the number of servers, s a relay's subscribers and R a wallet's download: 32 samples and 2 KiB.

| Role | Received | Sent | CPU time, ms |
|---|---|---|---|
| Producer | | 1.25 L | 5 + 0.35 n + 8 L |
| Storage node | 1.25 L | F = 1.25 L (n - 1) / storage nodes | 10 + 0.2 n + 5.5 L + 1.5 F |
| Relay | 1.25 L + 2 s R | 3 s R | 10 + 0.4 n + 6 L + 0.3 s + 8 s R |
| Gateway | L | L | 10 + 8 L, the producer's coefficient; not measured |
| Wallet | R | 300 B | 2.1 |

Bytes are counted, and get 512 B per peer and 5% for packet headers. The CPU coefficients were fitted by hand to the first three runs below.
A role gets the cores to do a block's work in 200 ms and to stay below 25% on average. A relay gets at least one per 200 subscribers, the earlier rule for P3.
Memory is the [footprint of a backlog](memory-budgets.md), with a third of the relays down.

## Wallets for a rebuild

The real decoder with uniformly random cells, seven per wallet; 100 trials up to K = 64, and 8 above. The estimate is the highest, rounded up.

| K | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| Fewest, median, most | 54, 62, 70 | 261, 279, 294 | 1,156, 1,224, 1,284 | 5,168, 5,216, 5,296 | 21,970, 22,165, 22,295 |

A first version assumed that repair succeeds at 0.5 - 0.85 / sqrt(K) of the cells. That matches K = 128 and 256, but was 19% low for K = 16.

## Warnings, not refusals

`dasnet network create` warns about a rate that a 1 Gbit/s link or the block cache cannot carry, an interval that phones cannot follow, a retention below 30 s
and a rate that starves large blocks. It refuses none of them: limits are upper bounds that a producer need not reach, and files of version 3 have 128 MiB/s.
