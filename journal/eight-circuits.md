# Eight circuits, a relay certificate and spare keys

## Problem

A verdict of commit 680bb75 needed 32 circuits through about 50 relays. Losing a third of the relays rebuilt most of 1.6 million
circuits, and the worst block took 34.5 s with 11,000 light nodes on 8 cores.

## Options

| Design | Relays per verdict | Decision |
|---|---|---|
| 32 circuits through distinct exits | about 50 | The exits only proved that an honest relay holds the block. A signature proves the same |
| 8 circuits and a relay certificate | 17 | Chosen |
| 4 circuits | 9 | One relay links pairs at 52.1%, over P5's bound ([linkability.md](linkability.md)). With forged certificates, exits deceive a calculated 0.25% |
| Two-server private information retrieval | 3 | Not built. A scan for 1,600 answers takes 180 to 265 ms with AVX2 and grows with the block. Every old height needs a whole square. One request bundles all 32 samples, so sampling is no defence once both certificates are forged |

Linkability and selective disclosure were measured with 4, 8 and 32 circuits. The failover cost was not, and neither was this step by
itself: the sampler was rewritten in the same change.

## Spare keys

With library cryptography, a circuit costs the light node four X25519 operations and the relays two. A failover at the reference load
replaces about 280,000 circuits at once. An idle node therefore sends encapsulated keys ahead, and relays decapsulate them while idle.
A key is only a hint, so a lost one needs no recovery.

Worst block with a third of 64 relays killed, 24 storage nodes and 50,000 light nodes on 32 cores. These are single runs, and other small
changes lie between them.

| Version | p99 |
|---|---|
| Eight circuits | 19.7 s |
| Keys precomputed by the light node only | 18.4 s |
| Keys also decapsulated ahead by the relays | 15.1 s |
| The same with `GOGC=100` in the relays | 11.7 s |

At `GOGC=20`, collections scanned the stacks of 9,400 connections many times during one failover. Relays now use 25 and an untouched
ballast of 384 MiB, which sets a minimum distance between collections without doubling a large heap.

## What failed

- **Short replacement circuits.** They limit what a timing match reveals, but all nodes then renewed together a few blocks after a failover.
  Only joining nodes get them.
- **Spans that start at a node's join.** Exits answered one cohort's circuits and deceived 22 of 550 nodes. Spans now depend on the class alone.
- **Renewals that use spare keys.** The keys were gone when the failover came.
- **Replacing a circuit at its first invalid reply.** Exits serve a closed circuit to the end of its span, so withheld blocks with forged
  certificates left 30 to 48 circuits per node. A retry now covers the failed heights only.
- **Preferring the relays with the fewest failures.** All eight retries crowded onto one exit. A relay's current use now counts as a failure.
- **Preferring tested exits to distinct ones.** It was faster against dropping relays, but lets few exits answer all of a node's circuits.
