# A second form of the certificate

## Problem

After all [tuning](light-node-cpu.md), the BLS certificate still took 22% of the 32-core machine at the reference load
([roofline](roofline.md)), all of it between a light node's last sample and its verdict. The Miller loop has no headroom left, so the
pairing had to go.

## Options

| Option | A light node verifies | Weakness |
|---|---|---|
| BLS alone | A pairing | The cost above |
| 133 Ed25519 signatures (not built) | 133 signatures | 8.5 KB |
| A threshold signature (not built) | One signature under a fixed key | A distributed key generation for each roster, and no list of signers |
| A Schnorr multi-signature alone (not built) | A key sum and one signature | One silent signer stalls certification |
| **Both, Schnorr when it exists** | The same, or else a pairing | A second key and round; the worst case is unchanged |

The [format](../docs/formats/header.md#certificates) and the round have their own pages.

## Gain

The machine was a busy 8-core AMD EPYC. "Without AVX-512" is
`GODEBUG=cpu.avx512f=off,cpu.avx512vl=off,cpu.avx512dq=off,cpu.avx512ifma=off`.

`go test ./internal/header -run '^$' -bench VerifyCertificate -cpu 1 -benchtime 500x -count 7`, 133 of 200 signers, fastest (median):

| Form | Bytes | With AVX-512 | Without |
|---|---|---|---|
| BLS | 506 | 169 (189) µs | 342 (349) µs |
| Schnorr | 90 | 59 (67) µs | 61 (67) µs |

`dasnet devnet --storage 24 --relays 8 --light 3000 --blocks 6 --interval 2500ms` on 4 cores without AVX-512, three alternating
runs. In the first row the relays were patched to discard the Schnorr form.

| | Sent as Schnorr | Light nodes, core-s per block | p99, ms |
|---|---|---|---|
| BLS | 0 | 2.44, 2.34, 2.54 | 2,054, 2,055, 2,217 |
| Both | 99%, 94%, 89% | 1.29, 1.44, 1.56 | 1,645, 1,901, 1,979 |

One pair of runs against the previous commit, with AVX-512 and `--blocks 8 --interval 2s`, took light nodes from 1.86 to 1.17
core-seconds and their download from 19,871 to 19,451 B. Storage nodes had 2.09 and 1.95, so the round's cost is below the noise.

`BenchmarkParseNetwork` on one core took 158, 126 and 111 ms before, and 132, 184 and 175 ms after. The added work is 200 Ed25519
verifications, about 12 ms by arithmetic, which a browser skips for a file that it has verified.

## What did not help

In a small network the samples often reach the entry first, and the BLS form is written as soon as it arrives. Two changes were
meant to win that race. The aggregator yielded the processor between queueing the challenge and computing the pairing. On top of that,
the entry held its writes for up to 20 ms after a BLS certificate. Three alternating runs each, on 4 cores with AVX-512:

| `dasnet devnet` | Variant | Sent as Schnorr | p99, ms |
|---|---|---|---|
| `--blocks 9 --interval 1s` | Neither (chosen) | 66%, 72%, 57% | 509, 521, 544 |
| | Yield | 64%, 78%, 61% | 543, 559, 529 |
| | Yield and wait | 100%, 80%, 100% | 508, 568, 477 |
| `--blocks 14 --interval 500ms --block-size 64KiB --light 1000` | Neither (chosen) | 37%, 42%, 41% | 227, 390, 414 |
| | Yield | 44%, 37%, 45% | 258, 434, 300 |
| | Yield and wait | 93%, 76%, 86% | 416, 383, 368 |

Waiting raises the share, but any change of the p99 is within the spread, so neither was kept. With 100 ms round trips
(`--scenario wide-area`) the second round is slower than the samples, and all 3,000 certificates of each of three runs were sent as BLS.
The p99 was 848, 845 and 656 ms, against 677, 777 and 835 before.

## Decisions

- **All four aggregators run the round.** That adds 1,320 small messages per block at the reference load, by arithmetic. It needs no
  second selection rule, and one aggregator whose signers all answer suffices.
- **Failure counts are local.** Silence cannot be proven, so a shared list would let a malicious aggregator exclude honest nodes.
  A faulty signer fails one attempt of each aggregator, and more only while the first is pending or the quorum needs it. One of 200
  nodes aggregates every 50th block, so by arithmetic a new faulty signer that always votes early costs about 13 blocks their Schnorr form.
- **Failure counts do not expire.** An expiry would readmit a persistent fault, and a strict exclusion would leave too few signers
  after honest crashes. Failed signers are only used last, and one timely share clears the count.
- **Late shares count as failures.** The first draft only had the 4 s timeout, which a signer could meet while making every
  certificate useless.
- **A relay substitutes, and never certifies.** Announcing a Schnorr form that arrives first would save a few milliseconds, but would
  bypass the ledger's limits, and tell light nodes of a certificate that servers cannot gossip.
- **The form is selected when the message is written.** An announcement is queued when the BLS form arrives, and written with the samples.

## Limits

Capacity that relies on the Schnorr form is not safe against storage nodes. A node does not vote once it has seen the BLS certificate,
so enough signers that vote first and then fail leave too few replacements, and every block costs a pairing again. So does a block
during whose second round a signer of every aggregator dies, and any block from before its entry's last start.
