# Key agreement for circuits

## Problem

When 50,000 light nodes reconnect, they open 1.6 million circuits with two HPKE layers each. With P-256 through `crypto/hpke`, a circuit
cost 147 µs to seal and 123 µs to open, or 430 core-seconds in all, and allocated 40 KB.

Unless stated, a time is the minimum of 60 alternating runs on one core of an overloaded AMD EPYC with AVX-512 IFMA. Medians were 1.6 to 3.3
times higher, for the old code too. "AVX2" is the same processor with AVX-512 disabled through `GODEBUG`. The benchmarks reuse their keys,
so the tables are in cache: `go test -run '^$' -bench . ./internal/onion ./internal/keyagreement`.

## Result

The layers are still RFC 9180, now with X25519 and ChaCha20-Poly1305. A request shrank from 189 to 123 bytes.

| Both layers, µs per circuit | P-256 | AVX2, alone | AVX2, batch of 32 | IFMA, alone | IFMA, batch of 32 |
|---|---|---|---|---|---|
| Seal | 147 | 45 | 37 | 35 | 19 |
| Open | 123 | 81 | 43 | 79 | 18 |

## What each change gained

| Change | Unit | Before, µs | After, µs |
|---|---|---|---|
| X25519 (CIRCL's scalar ladder) and our key schedule | open one layer | 62 | 40 |
| Ladder in 4 AVX2 lanes | recipient's agreement | 29.8 | 18.1 |
| Ladder in 8 IFMA lanes | recipient's agreement | 29.8 | 5.3 |
| Scalar comb tables instead of CIRCL's `KeyGen` and `Shared` | sender's agreement | 20.0 + 29.8 | 21.8 |
| Combs in 4 AVX2 lanes | sender's agreement | 21.8 | 15.4 |
| Combs in 8 IFMA lanes | sender's agreement | 21.8 | 6.3 |
| One inversion per batch (included in the five rows above) | multiplication | 3.1 | 3.1 / batch size |
| Both layers' agreements in one batch | seal one circuit alone, AVX2 | 82 | 45 |
| HMAC on the stack instead of `crypto/hmac` | one of a layer's 8 | 0.59 | 0.37 |
| Generator table in Noise handshakes | ephemeral key | 20.0 | 13.9 |

The first version sealed with the IFMA ladder and no tables, which needed less code but took 16.1 µs per agreement.

## Tables

A signed comb with 7 combs of 4 teeth covers exactly the 252 bits of a clamped scalar that can be set, so no reduction modulo the group
order is needed. It takes 64 additions and 8 doublings, and 6 KiB per key: 0.6 MiB for 100 relays, and 6 MiB for the largest roster. The
usual radix-16 table saves 4 doublings and needs 24 KiB. `filippo.io/edwards25519` has a table for the generator only, so the point
formulas are ours, on CIRCL's field.

A table costs 80 µs, so a key gets one at its eighth use. A cold start (decode 100 keys, seal 64 layers one by one) builds only the
generator's. It fell from 12.4 to 6.3 ms without AVX-512 (minimum of 9), and from 400-808 to 154-362 ms in js/wasm under Node.js (3 runs).

## Security

- Every layer has its own random scalar. One ephemeral key for both layers would save a quarter of the sender's multiplications, but
  the entry and the exit would see the same bytes.
- A table lookup reads all 8 entries. No branch or address depends on a scalar. Which relay's table is read, and whether it exists yet,
  does affect the cache and the running time.
- A point of low order yields the denominator zero, which would zero a shared inversion for the whole batch. It is replaced by 0/1 first,
  and only that layer fails.
- X25519 has equivalent public keys (bit 255, unreduced values, added torsion). HPKE hashes the encoded key into the shared secret, so a
  re-encoded layer does not open, and the replay tag cannot be changed.

## Replies: unchanged

A reply passes through ChaCha20-Poly1305 four times, in 2.6 µs. The library's assembly is 74% of that and HChaCha20 8%.

| One pass over 544 bytes | µs | Bytes allocated | Outcome |
|---|---|---|---|
| XChaCha20-Poly1305, nonce from the header hash | 0.55 | 32 | Kept for the exit |
| ChaCha20-Poly1305 | 0.44 | 32 | Kept for the middle. For the exit, a producer could find two headers with one 96-bit nonce in 2^48 hashes |
| The same with a stored cipher | 0.41 | 0 | Within the noise, and adds a heap object for each key |
| The same with a key from SHA-256(key ‖ header hash) | 0.57 | 32 | No faster than HChaCha20 |
| ChaCha20 without Poly1305 | 0.89 | 0 | The library has no amd64 assembly for it |
| AES-256-GCM | 1.03 | 1,280 | Key setup dominates, and stored ciphers would take 2 GB per hop |
| AES-256-CTR | 0.36 | 1,024 | Slower in the median (0.86 against 0.75), and not constant time in js/wasm |
