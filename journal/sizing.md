# Sizing

## Problem

`docs/deployment.md` had one table, computed for one load. The large load has eight times the rate, and a small roster gives each server five times the shards.
`dasnet network show` now computes the figures, in package `sizing`.

## Formulas

Per block, with L the block's length in MiB, n the number of servers, s a relay's subscribers and R a wallet's download: 32 samples and 2 KiB.

| Role | Received | Sent | CPU time, ms |
|---|---|---|---|
| Producer | | 1.25 L | 20 + 0.35 n + 8 L |
| Storage node | 1.25 L | F = 1.25 L (n - 1) / storage nodes | 20 + 0.2 n + 5.5 L + 1.5 F |
| Relay | 1.25 L + 2 s R | 3 s R | 20 + 0.4 n + 6 L + 0.3 s + 8 s R |
| Gateway | L | L | 20 + 8 L, the producer's coefficient; not measured |
| Wallet | R | 300 B | 2.1 |

Bytes are counted, and get 512 B per peer and 5% for packet headers. The CPU coefficients were fitted by hand to the first four runs below.
A role gets the cores to do a block's work in 200 ms and to stay below 25% on average. A relay gets at least one per 200 subscribers, the earlier rule for P3.
Memory is the [footprint of a backlog](memory-budgets.md), with a third of the relays down.

## Against measured runs

Measured, then estimated, for one process and block. Bytes leave out packet headers. A relay's sent bytes are those of its server links plus its subscribers' downloads.

| Storage nodes, relays, wallets; block | CPU ms: producer | Storage | Relay | MiB sent: storage | Relay | Disk MiB: storage | Peak MiB: storage | Relay |
|---|---|---|---|---|---|---|---|---|
| 200, 192, 50,000; 8 MiB, separate machines\* | 206, 221 | 126, 172 | 312, 342 | 16.1, 19.7 | 14.3, 14.7 | 1.04, 1.04 | 330, 1,248 | 531, 1,580 |
| 200, 64, 50,000; 8 MiB, the same\* | 159, 176 | 98, 137 | 517, 524 | 10.5, 13.3 | 42.7, 43.6 | 1.04, 1.04 | 332, 1,248 | 974, 1,789 |
| 50, 32, 25,000; 30 MiB on average, three sites | 271, 289 | 269, 293 | 642, 656 | 58.8, 60.8 | 66.3, 71.0 | 7.5, 8.0 | 1,013, 2,048 | 1,820, 2,048 |
| 8, 8, 2,400; the same, one machine\* | 240, 266 | 246, 294 | 342, 369 | 63.6, 70.3 | 25.8, 27.3 | 22.1, 24.0 | 1,165, 2,048 | 1,818, 1,904 |
| 42, 18, 2,500; 8 MiB, an overloaded machine | 134, 105 | 114, 97 | 175, 154 | 14.3, 14.1 | 7.4, 7.8 | 2.04, 2.04 | 338, 1,495 | 421, 1,698 |
| 6, 14, 700; 256 KiB, the same | 31, 29 | 34, 27 | 51, 51 | 1.07, 1.00 | 2.35, 2.50 | 0.18, 0.18 | 173, 303 | 202, 362 |

In the runs marked \*, a quarter or a third of the servers failed part of the way, which lowers the means of storage nodes. The last two runs were not used for the fit, except that
they raised the constant terms from 5 or 10 ms to 20. On machines without AVX-512, and with an outage, the third network took 580, 468 and 1,125 ms.
The ledger's 5.4 KiB per block is from one ledger of a week, 786 MiB. The gateway's memory is the sum of its budgets.

## Wallets for a rebuild

The real decoder with uniformly random cells, seven per wallet; 100 trials up to K = 64, and 8 above. The estimate is the highest, rounded up.

| K | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| Fewest, median, most | 54, 62, 70 | 261, 279, 294 | 1,156, 1,224, 1,284 | 5,168, 5,216, 5,296 | 21,970, 22,165, 22,295 |

A first version assumed that repair succeeds at 0.5 - 0.85 / sqrt(K) of the cells. That matches K = 128 and 256, but was 19% low for K = 16.

## Warnings, not refusals

`dasnet network create` warns about a rate that a 1 Gbit/s link or the block cache cannot carry, an interval that phones cannot follow, a retention below 30 s
and a rate that starves large blocks. It refuses none of them: limits are upper bounds that a producer need not reach, and files of version 3 have 128 MiB/s.
