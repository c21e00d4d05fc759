# Baseline

Tag `baseline`, commit 042f35e49a2f. Measured on cores of a 32-vCPU AMD EPYC virtual machine without AVX-512, selected with `taskset`,
while other cores ran the other rows.

```sh
go run ./cmd/dasnet devnet --storage 24 --relays 8 --light 3000 --blocks 50
```

| Run | Cores | Available | p99 | Worst block | Light node per block: down, up, held | Core-s per block: storage, relay, light |
|---|---|---|---|---|---|---|
| The command above | 8 | 150,000 of 150,000 | 1,704 ms | 1,917 ms | 19,839, 247, 4,063 B | 2.70, 3.09, 4.66 |
| `--storage 200 --relays 64 --light 500 --blocks 20 --block-size 64KiB` | 8 | 10,000 of 10,000 | 1,208 ms | 1,222 ms | 16,132, 240, 3,167 B | 4.74, 6.15, 1.03 |
| `--blocks 30` | 2 | 15,000 of 15,000 | 3,587 ms | 3,618 ms | 19,848, 245, 4,063 B | 1.51, 1.24, 0.81 |

The worst block was the first in each run. The machine's memory had never been touched, which makes page faults slow (`overload.md`).
With touched memory and `--blocks 15`, the same commit gave 998, 1,027 and 1,110 ms.

The baseline is not an untuned prototype: it already has the vector kernels and the first overload fixes, because the README and the
protocol pages that complete it were written after them.
