# Returning wallets at the large load

## Problem

A wave of 10,000 wallets that return after two minutes must get the newest block quickly, and must not delay live blocks. Rule 4 of the design gave catch-up half of each core.
At 32 MiB every 2 s the scarce resource is the link: live blocks take 37 MB/s of a relay's 120, and the wave's replies are 440 MB per relay on three hops.

A devnet with 14 relays and 79 returning wallets each showed live blocks at 8.5 s (median) instead of 1.1 s, but its host was saturated. All figures below are therefore from
the model in simulated time, which counts links and packets but not the extension of rows:

```sh
go test ./internal/node/relay -run ModelOfSeparate -v -model.large -model.relays 32 -model.light 1000 -model.script 4,sleep,60,wake,16
```

## Cause

- A wallet's window grows while replies take under 1.5 s. A wave therefore fills every queue between relays to that depth, ahead of the next live block.
- An exit that does not cache a class fetches 8 MiB for a reply of 3.7 KB, and its quota allowed a burst of 640 MiB. With 32 relays, all four that cache some class are contacts of 7% of the wallets.
  Those fetches saturated single relays, their peers excluded them, and 8 of 32 counted as down. With 128 relays a class has 16, so this needs failures.

## Change

An exit paces the replies for old heights at 8 MiB/s, which is 24 MiB/s on three hops, and their fetches at 24 MiB/s. The two are separate, so one wallet's fetches delay no cached reply.
The queue thus moves from the links into the exit, where jobs for one block merge and live blocks pass them. Wallets needed no change: late replies shrink their windows.

Single runs; seconds. A live block's p99 is 1.5 to 1.8 s without a wave.

| Relays; returning share; missed blocks | Worst live p99 | Newest block: median, last | All missed blocks: median, last |
|---|---|---|---|
| 32; a tenth; 60 | 13.1 → **2.3** | 1.9, 2.7 → 2.0, 2.7 | 19, 45 → 17, 43 |
| 48; a tenth; 36 (one pacer for both, an earlier form) | 2.7 → 2.5, and after the first block 2.3 → 1.8 | 2.1, 3.2 → 2.1, 3.1 | 8, 12 → 11, 14 |
| 48; half; 30 | 11.3 → 8.3; over 3.5 s for 8 → 6 blocks | 5.5, 12.4 → 4.7, 10.2 | 28, 44 → 38, 41 |

Joins were no problem: in the devnet, 79 per relay left the p99 at 1.3 s.

A wallet now also prefers an exit that caches the class if a circuit covers over 64 MiB of existing blocks. Any other exit computes all parity rows of each block, about 30 ms,
and keeps those of three. Wallets that return after 6 to 16 s would cycle through eight. This gain is calculated, because the model does not charge for it.

## What remains

The newest 8 heights are not paced, because failovers need them within the short deadlines. A tenth of the wallets thus ask for 0.8 of a live block at once, and half of them for four.
That is the remaining delay in the last row. Wallets could put those heights in their window after a sleep; that was not built.

## The wallet's side

A returning wallet spends most of its CPU time on certificates. Those of one link message are now verified as one batch, with the servers' batch verifier. With 328 signers, the fastest of 40 runs takes 1.07 ms for one,
and 0.84, 0.68, 0.62 and 0.57 ms each for 2, 4, 8 and 32. A multi-exponentiation of the signatures was slower up to 8 and no faster for 512, so it is gone.

`light-mass-arrival` misses its 2 s on a slow machine because of this work. With about 5 cores, entries had sent the block after 0.9 s, and the other wallets' p99 was 3.1 s: they share one process with the 500 that wake.
