# Certificate verification cost

## Problem

Each of 50,000 light nodes verifies one BLS certificate per block and shares no result. With gnark-crypto as it comes, that
is 1.02 ms: half of a light node's CPU budget, 51 core-seconds per block, and 1.6 s of latency on a 32-core machine.

## What each change gained

`go test ./internal/bls -run '^$' -bench Stages -cpu 1 -benchtime 10x`, 133 random signers of 200, fastest of 20 runs on
a busy AMD EPYC machine, in microseconds:

| Stage | Change | Before | After | Cost |
|---|---|---|---|---|
| Decode and check the signature | Send it uncompressed | 54 | 39 | 48 B |
| Hash to the curve | Fold cofactor clearing into the fixed generator | 70 | 51 | |
| Sum the keys | Subtract the absent ones from the total | 141 | 72 | |
| | Tables of subset sums over 4 keys | 72 | 47 | 150 KiB |
| Miller loop | Precomputed lines for the generator | 444 | 379 | Our own loop |
| | Eight Fp2 products at a time with AVX-512 IFMA | 379 | 143 | Two assembly kernels |
| Final exponentiation | Replace it by a [witness](../docs/formats/header.md) | 303 | 0 | 288 B, and 5 ms on the aggregator |
| **Total** | | **1,016** | **286** | |

The medians of the totals were 1,140 and 349. Without IFMA the total is 529, and without the witness 586.
A block now costs 14 core-seconds over all light nodes, or 0.45 s on 32 cores.

The vector loop is a table of sums of products over two kernels, and returns exactly the scalar loop's field element. A fuzz target
compares the two, and a test compares verification with the library's pairing. The loop issues about 526,000 IFMA instructions,
which take 97 us in a profile, 5.4 per nanosecond. Going further needs fewer multiplications: an element of Fp12 fills only 6
of the 8 lanes, and Fp2 products do not use Karatsuba's method.

## Without AVX-512

The library's assembly products in Fp and Fp2 are 75% of the scalar path, and already reduce lazily. Inversions are about 3%, and its
21 allocations do not show in the profile. Only fewer products help. Multiplying by a line through evaluation at 0, 1, -1 and infinity
(`sparse.go`) needs 19 products in Fp2 per step instead of 23. Over 2,000 alternating runs, the 68 pairs of lines took 150 us against the
library's 179 (medians 220 and 259). A whole verification went from 487 to 477 us (medians 835 and 785, 150 runs each on a
saturated machine). An AVX2 version of the vector loop was not built: by arithmetic, 14 limbs in 4 lanes need three times the multiply
instructions of the IFMA loop, which leaves no margin over the scalar one.

## Rejected

The AVX2 loop, the square roots and a variant without the subgroup check were adopted later: see [light-node-cpu.md](light-node-cpu.md).

- **The library's loop with precomputed lines** wants them for both points, and the sum of keys changes with every block: 420 us.
- **Skipping the signature's subgroup check** would save 39 us and allow no forgery, but dasnet would accept certificates
  that a standard BLS library refuses.
- **Square roots as hints for hashing** could save at most the 33 us that they take in the profile, for 96 B and our own copy of the map.
- **Schnorr multi-signatures** need a second round among a signer set that must then stay up. They were added later as an
  [optional second form](schnorr-certificate.md).

## Loading the roster

Proofs of possession are checked in randomly weighted batches of 25 on all cores. For 200 keys on one core, a single batch took
114 ms where separate checks took 1.24 ms each in the same run.
