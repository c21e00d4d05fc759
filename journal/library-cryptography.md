# Library cryptography

## Problem

Commit 680bb75 had its own Miller loop, a witness that replaced the final exponentiation, a two-round Schnorr signature, X25519, the HPKE key
schedule, HMAC, Ed25519 verification and batch verification, with 12,000 lines of assembly. A security review would have to cover all of it.
It existed so that 50,000 light nodes on one machine could each verify everything. Phones and browsers ran none of the assembly, and a
restored VM snapshot could reuse a Schnorr nonce and leak the key.

The rule for the decision: a piece may return only if it improves a target's figure by 20% or more, with every server on its own machine or in
a browser. All pieces are now in `experiments/owncrypto/`, with their tests, benchmarks and generator.

## What each removal cost by itself

Microseconds on one core of a busy AMD EPYC with AVX-512 IFMA: the fastest of 60 interleaved runs, and of 20 under js/wasm in Node.js 20.
Medians were 1.2 to 2.4 times higher. The commands are `go test -run '^$' -bench . -cpu 1 -benchtime 3x` in `experiments/owncrypto/...`
and `internal/crypto/bls`.

| Piece | Operation | Own | Library | Own, wasm | Library, wasm |
|---|---|---|---|---|---|
| Schnorr form | Verify a certificate, against the witness form | 74 | 291 | 524 | 4,801 |
| Witness | Verify a certificate, own Miller loop in both | 291 | 699 | 4,801 | 9,043 |
| | Create it, on the aggregator | 5,530 | 0 | | |
| Miller loop, subset sums of keys | Verify a certificate without a witness | 699 | 1,068 | 9,043 | 9,814 |
| X25519 and key schedule | Seal a layer, in a batch of 16 | 10 | 102 | 171 | 757 |
| | Open a layer, in a batch of 16 | 11 | 56 | 277 | 399 |
| | Open a layer, in a batch of 2 | 38 | 56 | 308 | 399 |
| Key schedule and HMAC alone | One layer | 3.7 | 7.5 | 29 | 54 |
| Ed25519 tables | Verify a header | 23 | 54 | 162 | 398 |
| Batch verification | 12 signatures, against ed25519consensus | 247 | 355 | 1,823 | 2,694 |

CPU milliseconds per node and block, in three alternating runs of `dasnet devnet --storage 6 --relays 6 --light 200 --block-size 256KiB
--interval 500ms --blocks 32`. All four commits have the sampler with 32 circuits. The machine's load average reached 100 on 8 cores, which
inflates every figure, and made the verdict latencies (0.2 to 17 s) meaningless.

| Commit | Light node | Relay | Storage node |
|---|---|---|---|
| 680bb75 | 0.56, 0.64, 0.59 | 20, 21, 19 | 16, 17, 16 |
| 5864a8c: library X25519 and HPKE | 0.89, 0.85, 0.88 | 25, 24, 25 | 17, 16, 17 |
| 6344790: also library pairing and Ed25519, no Schnorr | 2.16, 1.96, 2.14 | 34, 25, 27 | 12, 10, 12 |
| 0188639: also relay votes | 2.47, 2.05, 1.89 | 49, 28, 27 | 15, 12, 11 |

## Against the rule

| Piece | Effect on a target | 20%? |
|---|---|---|
| Key schedule, Ed25519 tables, batch verification | At most 0.11 ms each, of a light node's 2 ms | No |
| Miller loop | 0.37 ms of 2 ms with IFMA, and 8% of the check in a browser | No |
| X25519, on a light node | 0.28 ms with 32 circuits; a quarter of that with 8 (calculated) | No |
| X25519, on a relay | If all 400,000 circuits are rebuilt on 43 relays, each opens 18,600 layers: 1.0 s in place of 0.2 s (calculated) | Not measured. Look here first if failover misses its target |
| Witness | 0.41 ms of 2 ms, and 43% of the check in a browser. But it delays each certificate by 5.5 ms, more than any verifier saves | For light node CPU time, yes. For verdict latency, no |
| Schnorr form | About 1 ms of 2 ms when it arrives in time. It did for 12 to 28% of the verdicts above, and for none with four-core relays | No, in the setting that the rule names |

The witness is the one piece that meets the rule, and it stays out. It is not a signature that another library accepts as it is, it needs its own
Miller loop and hash-to-curve check, and it adds 384 bytes. The price is that a light node's CPU time rose from 0.6 ms to about its whole target of
2 ms, and 1.1 to 1.5 ms of that is the one pairing check.

## What remains around the libraries

- The generator's Miller lines are precomputed with gnark-crypto, and absent keys are subtracted from a stored sum.
  Together they gain only 1% natively (1,082 to 1,068) and 7% under wasm, because the lines of the summed key must still be computed for each check.
- flynn/noise's `DH25519` computes and discards a public key in each operation, so the cipher suites take X25519 from circl.
- `hpke.NewRecipient` appends to the slice that holds the encapsulated key. Without `slices.Clip` it overwrites the ciphertext behind it.
- Signing splits the scalar into two random shares, because gnark-crypto's scalar multiplication is not constant-time. Proofs of possession are
  checked in one randomly weighted pairing product.

## One-machine runs

50,000 pairing checks are 55 core-seconds per block. `dasnet devnet --share-signature-checks` lets the nodes of one process share the result for
identical message and signature bytes, which leaves one check per distinct certificate: at most one for each relay. The cache hangs on the shared
`roster.Network`, so the sampler is the same code with and without it. Every node still verifies its own samples.
