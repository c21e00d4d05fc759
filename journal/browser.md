# The light node in a browser

## Problem

A wallet page pays for the bundle once, for start-up at each page load, and for CPU at each block. The guess was that the certificate's
pairing would be the worst, at 100 ms or more in Go's WebAssembly. It was wrong: start-up is worse.

All figures are from headless Chromium on a shared 8-core AMD EPYC, over loopback, with no HTTP cache.

## Baseline and wasm-opt

`npm run measure -- devnet/network.toml 5`, against `dasnet devnet --light 0` (12 storage nodes, 6 relays, 8 MiB every 4 s):

| | As built | After `wasm-opt -O2` |
|---|---|---|
| Bundle | 9.12 MB | 8.84 MB |
| With gzip; with Brotli | 2.53 MB; 1.87 MB | 2.50 MB; 1.85 MB |
| First verdict, first visit | 790 ms | 678 ms |
| First verdict, two later visits | 686, 636 ms | 584, 564 ms |
| Renderer CPU per block, over 5 blocks after 2 of warm-up | 44 ms | 44 ms |

wasm-opt saves 1% of the download and no CPU, and adds 62 s of CPU and a 104 MB dependency to the build, so it is not used. Its 100 ms
gain at start-up is uncertain, because the machine's load fell between the two runs. The largest part of the code is the Go runtime,
1.2 MB; no other package reaches 0.35 MB.

## Start-up with 200 storage nodes and an hour of records

Two costs do not show on a small, fresh devnet. Each change was measured by itself.

| Change | Measured | Before | After |
|---|---|---|---|
| Remember the SHA-256 of the verified network file, and skip its subgroup checks and proofs of possession | Navigation to a started node, three later visits | 1,522 to 1,591 ms | 556 to 597 ms |
| Read all records with one `getAll`, not one transaction each | Reading 900 records of 4,000 B, three times | 583 to 637 ms | 46 to 58 ms |

The first visit still verifies everything and takes 1.5 to 1.7 s. Skipping the proofs there too would trust whoever assembled the file to
have excluded rogue keys, so it was not done.

## CPU per block with eight circuits and one pairing

The target was 20 ms. `npm run measure -- NETWORK_FILE 32` (12 relays, 8 MiB every 4 s, load average 27 to 50) gave
34.7, 24.1, 22.8 and 23.4 ms for four consecutive rounds of 32 blocks, so it is missed by 3 ms once V8 has finished
compiling. The first 12 blocks, which compare best with the 44 ms above, took 33 ms each.

| Part, from V8's profiler and Chromium's trace | ms per block |
|---|---|
| The joint certificate; 7.8 of it in the field multiplication, for which WebAssembly lacks a 128-bit product | 12.7 |
| X25519 for circuits | 1.5 |
| Calls to JavaScript: WebSocket, IndexedDB and messages | 2.2 |
| The rest of the worker, the 32 samples included | 3.4 |
| V8's optimizing compiler, in the background, around block 15 | 2.9 |

Replacing `PairingCheckFixedQ` and its precomputation (1.9 ms) with `PairingCheck` gained nothing: 500 checks in
Node.js took 5.4, 5.7 and 5.9 s of CPU before, and 6.2, 6.2 and 5.5 s after. What remains is a BLS library written for
32-bit limbs. It was not tried: browsers would then verify certificates with other code than every other node, to save
at most 0.3% of a core.
