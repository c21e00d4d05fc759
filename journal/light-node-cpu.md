# A light node's cost outside its state machine

## Problem

On a saturated machine without AVX-512, a node in a swarm took 1.9 ms per block; 50,000 nodes need about 1.1 ms
([roofline](roofline.md)). A profile of `dasnet devnet --storage 6 --relays 40 --light 800 --blocks 14 --interval 2s --block-size 64KiB
--profile` with AVX-512 disabled gave: certificate 48% (Miller loop 39%), sealing circuits 14%, replies 8%, header signature 5%, system
calls 4%, background garbage collection 3%, scheduler 3%, stack copies 2.5%. So arithmetic matters, and the link and the runtime hardly do.

## Verification

Microseconds, fastest (median) of 150 short runs that alternated between versions, on a busy Zen 5 machine, with 133 of 200 signers:
`go test ./internal/bls ./internal/header -run '^$' -bench 'Stages|VerifySignature' -cpu 1 -benchtime 3x`.
`GODEBUG=cpu.avx512dq=off` selects AVX2. The machine's load varied between rows, so compare only within one.

| Change | Timed | Before | After | Cost |
|---|---|---|---|---|
| Send the signature before cofactor clearing, which needs no subgroup check, and the hash's two square roots | Certificate | 423 (655) | 351 (479) | 96 B |
| Miller loop with AVX2 | Loop | 301 (390) | 293 (378) | Generated kernels |
| Leave the generator's lines unnormalized, and the tangent's constant unreduced: 2 reductions fewer per step | Loop | 293 (378) | 275 (340) | |
| Skip the carry of small multiples, and store the lines in AVX2 limbs | Loop | 311 (499) | 286 (398) | |
| **All of these, AVX2** | Certificate | **460 (662)** | **340 (470)** | |
| **All of these, AVX-512** | Certificate | **276 (402)** | **207 (284)** | |
| Tables of multiples of the Ed25519 generator and the producer's key | Header | 61 (79) | 26 (32) | 443 KiB per process |

In the first row, the square roots alone took hashing from 49 to 17 µs (75 runs). [certificate.md](certificate.md) had rejected both halves of it.
Skipping the subgroup check would have accepted non-standard signatures; now every accepted point determines a standard one.

The guess that AVX2 would halve the loop was wrong on this processor: the first version only equalled the scalar one. `llvm-mca` gives
135 cycles on Zen 3 for four products, of which the multiplications need 74, and 304 for four reductions. On the Zen 3 machine that
really lacks AVX-512, with 32 copies of the benchmark at once and before the fourth row, **it took 396 µs and the scalar loop 668 µs**.

Not built, with estimates from operation counts:

- **Slopes of the key's lines as hints** need 6.5 KB, and about 150 B of the download limit remain.
- **Merging five of the generator's lines into one precomputed polynomial** would save a tenth of the loop.
- **Subset sums over 8 keys** would save 16 of 40 additions, for a table of 1.2 MB that every wallet builds at start.
- **A Schnorr multi-signature beside the BLS one** would remove most of the certificate's cost, but needs a second voting round, and
  one silent signer forces the fallback. It was [built later](schnorr-certificate.md).

## Link

`go test ./internal/lightlink -run '^$' -bench Dial -cpu 1 -benchtime 1000x` times both ends of a connection. Key agreement is 37% of it.
Moving the hello into the upgrade request, and sending the answer together with the upgrade response, saves one of three round trips:

| | Before | After |
|---|---|---|
| TCP segments, with the close | 12 | 10 |
| Microseconds, three alternating runs | 866, 1,012, 1,033 | 632, 960, 896 |

The relay no longer holds half-open handshakes, but it now performs the key agreement for a queued client that has already left.

A message of 18 KB costs both ends 27 µs together and allocates nothing, and a swarm spends 3% of its time in `read`, so the split reads and the
deadline updates stayed. A link's writing goroutine now exists only while it has messages; its gain was not measured separately.

## Memory

With 1,200 nodes, the live heap was 39 KB per node besides the retained records, and background garbage collection 2.5% of the CPU time.
The collector's settings, the number of swarms and `GOMAXPROCS` stayed, as did `square.VerifySamples` (1.4% at 64 KiB) and storing a record (1.5%).
