# A recovery needs evidence of loss

## Problem

In an overload across three continents, servers called every wallet for blocks that were only late, and the uploads deepened the overload.
A storage node queued any header whose download stalled, certified or not, and a relay opened the call if its own fetch took 3 s.
Both treated a timeout as absence. The missing invariant: **wallets are called only when more servers say that they lack the block than its certificate allows.**

Two tests reproduce it in simulated time, and count the calls that relays pass to wallets:

| Test | Before | After |
|---|---|---|
| `TestLateUncertifiedBlockStartsNoRecovery`: 1 MiB over 100 kbit/s | 6 recoveries, 200 calls | 0, 0 |
| `TestSlowHoldersOfACertifiedBlockCauseNoCall`: four holders are 2 s away, and two have lost their files | 260 calls | 0 |

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | Backlogs lasted 40 to 120 s, and P1 allows 30 |
| Only certified blocks | Fixes the first test. A certified block is as late for the third that did not sign |
| Call unless enough servers confirm that they hold the block | Silence would call, and overloaded servers are silent |
| Call if the shards that are not denied cannot rebuild the block | A third of lying storage nodes covers 16 shards, and could forbid every recovery |
| **Call if over a third of the storage nodes lack the block or are unreachable** | Signers never deny a late block. A lost one is missing on over two thirds, so a third of liars cannot hide it |
| **Or if over half of the relays deny it** | Keeps the recovery with one honest storage node. Unreachable relays do not count: the late half and a killed third are a majority |

The collector checks first, so a late block costs the relays nothing. Each relay checks again, because a storage node may be malicious, and
before its own fetch, so a false call no longer makes all relays download the block. A check asks only as many servers as the threshold needs,
and the others after 300 ms or a claim.

## Wrong guess

The first version recognized a header that only wallets know, as after the loss of every ledger, by its missing shard roots. Minutes later the
producer stopped sending its record to every server, a late block's header arrived without roots, and the first test failed again. The guess was never
evidence. Every wallet's record of a version 2 header now holds the certificate, so only version 1 is recovered without one.
The tests of offers without a certificate therefore use version 1, as they did when they were written.

## What remains

- If a third of the signers crash while other nodes are still late, the threshold is met. Relays then call only if their fetch fails too.
- If two thirds of the storage nodes claim a block and withhold it, and half of the relays hold or claim a shard, no recovery starts. No server can tell that from an overload.
- The original overload was not repeated. The six `light-recovery` scenarios and `linkability-recovery` pass.
