# Independent promise check

## Method

A script outside the repository, written without the devnet's report or `dasnet check`, ran six loopback networks at once. Each had
6 storage nodes, 6 relays, 20 swarm nodes and 3 to 11 `dasnet light` processes. It recorded each submission's SHA-256, receipt,
verdicts and reads, and injected faults through `nodes.json`. The 8 cores were shared, so times are upper bounds.

| Promise | Faults | First run |
|---|---|---|
| P1; no certified block is lost | Wiped, rolled-back and corrupted thirds in turn; everything killed twice; reads from 4 storage nodes alone | Every read matched |
| One block per height | The producer's disk rolled back, then wiped | Held |
| P4; blocks become available when the quorum returns | Half of the storage nodes killed, or paused, for 77 s | Only `unknown`; all available 15 s after the return |
| No block is missed when relays fail | Thirds killed or paused; 4 of 6 down for 30 s; all wiped; all paused | None missed, but findings 3 and 4 |
| Catch-up on 900 blocks: newest in 2 s, all in 30 s | Light nodes killed, stopped, rolled back and corrupted | Killed: 0.1 s and 12 s. Stopped: finding 2 |
| Bad input gets a clear error | Empty and oversized blocks; wrong keys; bad network files; ports and directories in use; malformed frames | Held |
| A light node stays within 40 MiB | All of the above | Peaks of 22.5 to 33.4 MiB |
| Cold start to the first verdict | | 0.12 to 0.44 s |

P2, P3 and P5 need malicious nodes and were not checked here. Neither were partitions, full disks, floods or a 30-minute run.

## Findings

Findings 1 and 5 to 7 came from reading the sampler. Each finding has a test that failed before its fix.

| | Fault | Cause | Fix |
|---|---|---|---|
| 1 | One flipped bit on disk made a withheld block `available` | Records had no checksum | CRC-32 on block and progress records. The time shrank to 4 bytes, so 7 cells still fit |
| 2 | A node stopped for 900 blocks still lacked 326 verdicts after 60 s | It read the announcements in its socket oldest first, past the limit of 128 active heights | Reconnect after a lag above 30 s: the newest verdict in 0.4 s |
| 3 | After a 30 s relay outage, the backlog took 22 s | Each height spent its own retries, at 2 per second | A retry covers the adjacent overdue heights of its span: 15 s and 5 s in two runs |
| 4 | A block waited 13 s for its first retry while newer ones arrived at once | The first timeout grows with elapsed time | A quick verdict on the head removes that allowance |
| 5 | A height without a header after 8 queries was never queried again | It counted as skipped | It is queued again at the next entry |
| 6 | An entry could hide a height more than 128 below the head | Second entries were not asked about it | They are, after about 30 s |
| 7 | A node that rejected one header and went offline never sampled the header certified at that height | Catch-up omitted rejected heights | One query for each |

The test of finding 3 was first written with a guessed limit of 15 s, which the fix missed: the retry quota still applies to each
shard and span. Its limit is now that arithmetic, 48 s, after which the old code lacked 36 of 40 verdicts.

Not fixed: a hint that exceeds the quota is never reconsidered. When a second third of the relays was paused 9 s after the first
was killed, one node had no timely verdict for 10 s.

## Runs after the fixes

Two runs, at load averages of 100 to 200, gave no wrong verdict, lost block or panic. Neither met every time limit.
In the first, the catch-up on 900 blocks missed 30 s, also on the killed node, and was complete within 55 s. Cold starts took up to
2.7 s, and five passes of the script over the verdicts overran their limits. In the second, which omitted the catch-up, one pass took
4.6 s against 4 s. The catch-up time after the fixes is not confirmed on an idle machine.

## The longer pruning scenario

The check compares medians of the middle and last thirds. With 270 blocks instead of 100, it detects a steady leak 2.7 times as
small, but passes any growth that ends within about 135 s instead of 50 s. A 60 s cache under a 15 s retention is such growth,
and was the fault that the original test found. The longer test was thus not as strict. The scenario has 100 blocks again, and
passed with 100 light nodes.

## Repeats after the last fixes

| Run | Result |
|---|---|
| ac91ad2 | 2 failures: after a second third of the relays paused, hints over the quota were never applied. They now apply when samples time out |
| With that fix | No failure, but a leftover load generator was submitting to reused ports, so the run does not count |
| With that fix, beside a CI run | The relay cases pass. 3 failures, all from one node, described below. No wrong verdict |

**Open.** A node stopped with SIGSTOP for 900 blocks did not reconnect on waking, and read its old announcements up to height 575. That
restarted the clock of its height limit, so the real head was out of reach. The check posts at the limit's own rate of 4 blocks per
second, so the node never caught up. Why the reconnect on lag did not fire is not established; a stop inside a step would explain it.

## Second review: 5f0a281 to 1f1275d

The unchanged script passed all 121 checks on 1f1275d, in one run. The killed, stopped, rolled-back and corrupted nodes had all 900
verdicts after 14.5 s. An added case stopped 16 nodes for 900 blocks: each had its newest verdict within 0.4 s, so the open fault
above did not recur. Catching up together, they took 52 s, which misses the 30 s target; one pass of the script takes 8 s of that.

### Cryptography

No fault was found in the certificate verifier, the Ed25519 tables, X25519 or the HPKE key schedule. The review covered the Go code
and the X25519 generator. The Miller loop's assembly was only compared with scalar code, and constant time was not measured.

- **No subgroup check.** The pairing is bilinear on the whole curve over Fp and maps points of small order to 1. No line vanishes there.
- **Hints.** The two candidates' values of `y^2` differ by a non-square and are not zero, so one `y` passes.
- **Witness.** `c = a + w` is never zero, and `r` divides `p + z`.
- **Limbs.** The largest AVX2 column is about 232 x 2^55, against a limit of 256 x 2^55.
- **Malleability.** Anyone can add a point of small order to a certificate. The ledger keeps a header's first certificate, and nothing compares their bytes.

`internal/bls/witness_test.go` has the malformed inputs. Reading the relay's reply paths and the send queue found no pooled buffer used after release.

### Sampler

No finding gives a wrong verdict. The times are from simulations of 1f1275d, with at most a third of the relays colluding.

| | Attack | Effect | Remedy |
|---|---|---|---|
| A | An entry shows false fraud claims of colluders, which the node copies into other entries' answers | Every honest entry fails its audit | Verify a beacon whose claims changed |
| B | Two entries in a row hide a proof in the 2 to 3 minutes after an overload | Rejection after 15 to 24 s | A prompt greeting or two prompt audits end the congested state, unless blocks are incomplete. That gap is in `docs/security.md` |
| C | One entry answers an audit late, with the beacons of its start | Rejection after 11.5 s | Audit before the beacons expire |
| D | Three entries in a row disconnect just before their deadlines | Rejection after 14.1 s | The same |
| E | One entry releases a block per 5.4 s, until fraud claims exceed the node's height limit | 0 of 397 audits ask for heads; first dial after 13.5 s | Ask for heads periodically |
| F | An entry fails its first audit after an outage (from reading) | No fast dials | Reset the dial count |
| G | One entry drops all samples and alternates its hints | No verdict in 150 blocks | A hint restarts a block's retries once |

### Changed tests

| Test | Change | As strict? |
|---|---|---|
| `TestOutageBacksOff` | At most 32 dials instead of 72; subscribed in 4.5 s instead of 2 s | No. Reconnecting takes 0.2 to 3.6 s, so a running node can miss the 2 s target for its newest verdict |
| `TestDialsAvoidTheExitsOfUnconfirmedCircuits` | 600 s instead of 12.5 s | On exposure, yes. On reaching a third of the relays, no: see B |
| `TestUnansweredDialsAreBoundedAndOutliveTheAdoption` | Smaller steps | Yes |
| `TestSteadyStateRenewsOneCircuitPerBlock` | Blocks 4 s apart instead of 2 s | The change was unnecessary: the counts are the same at 1, 2 and 4 s |
| Chance for uploads excludes a relay's current clients | Made after a failure | Right: the definition grants the baseline the rules and its own clients |
| Chance for uploads counts only holders | | No: the definition counts all askers. In `linkability-recovery`, 0.0533% is 1.03 x this chance and 1.65 x 1/3,099. That guesser is told who still holds cells, which one relay does not know. The row over all askers has too few trials to decide |

## Last run

On 7199f79, with the remedies for A to G, all 121 checks of the unchanged script passed. The later changes to the congested state, the
multiproof and the batch verification of beacons were not part of the independent review. `TestPastOverloadDoesNotDelayARejection` was
adapted to the new detection of overload, which needs unanswered dials.

## Third review: 4dfd9f83 to 353f999f

### Recorded runs

A new script outside the repository ran two producers, two gateways and five `dasnet light` processes, with 6 storage nodes and 6 relays or with 9 and 12.
It used only the command line and HTTP. Six clients submitted raw blocks, blobs and Alt-DA frames, and retried with their keys. Others read by height, by namespace
and by commitment, also with one bit flipped. Servers, gateways and wallets kept the first network file.

Each run had these faults in a random order:

- A third of each role paused, or killed and restarted with old or empty disks. Two thirds of the storage nodes killed, and two thirds of the relays paused.
- Every server killed twice, after which both producers and a third of each role had old or empty disks.
- Three failovers, and three transitions: beside a failover, beside the loss of a third, and on an idle network. Two changed the administrators.
- Wallets and gateways killed and paused. From the third run on, relays that stalled until they lost their weight.

At the end it repeated every key, and read every height and commitment from two thirds of the storage nodes alone. It required:

- One receipt per height and per key, and each key's bytes once in the whole chain.
- Exact bytes and blob lists. No "not found", "pruned" or "unused" after a receipt, and no discarded valid commitment or served forgery.
- No rejection, no "available" without a readable block or that is withdrawn, and no block missed by a following wallet.
- A passing audit and archive, and a failover within 10 s.

| Commit | Storage nodes, relays | Blocks | Receipts, with repeats | Verdicts | Result |
|---|---|---|---|---|---|
| b527bb82 | 6, 6 | 453 | 1,348 | 4,763 | Passed |
| b527bb82 | 9, 12 | 490 | 1,436 | 5,674 | Passed |
| a28606e7 | 6, 6 | 737 | 1,588 | 9,085 | Passed, on 4 cores beside a CI run |
| 06ce7705 | 6, 6 | 506 | 1,466 | 6,357 | Passed |
| 06ce7705 | 9, 12 | 1,283 | 2,771 | 16,705 | **Two of the script's timeouts**, and no wrong answer |
| d1b69dbf | 9, 12 | 552 | 1,624 | 6,975 | Passed |
| d1b69dbf | 6, 6 | 513 | 1,532 | 6,269 | Passed |

The fifth run shared 4 cores with other work, and its reads were 10 to 80 times as slow as at its start. Two nodes had a repair backlog after 60 s.
One repeated key timed out three times at 3 s, while the script exceeded the rate limit of late receipts.
The first four runs did not time a takeover by producer 0, because of a fault in the script. The nine failovers of the others took 1.2 to 3.7 s.
353f999f changes only the browser's store, which was read but not run.

| Further check, on d1b69dbf | Result |
|---|---|
| Data of 680bb75, af5d448, ae93e62 and 22014cf, before and after a transition | Blocks, commitments, light stores, and the archives and keys of the releases that have them, all opened |
| 24 s of retention, with empty and old disks, pauses and corrupt head logs | 18 audits passed, 370 reads of young blocks got no denial, and the archive had all 299 blocks |
| Every disk lost after two transitions, with 90 wallets | The links and all 22 blocks returned within 10 s, and no commitment was discarded |
| 21 scripts that reproduce earlier bugs | All passed, one after its change from `/put` to `/v1/blocks` |

One more script expects two keys to share a block, which terms have ended. An older recorder of histories misreads commitments of version 3, and gave no result.
The scripts for the contract and for browsers were not run. P3 rests on three of the reproductions, and P2 and P5 were not recorded here.

### Findings

| | Finding | Outcome |
|---|---|---|
| 1 | After the loss of every disk, the first offered header ended the producer's wait for light nodes. Their links arrived 0.1 s later, so the ended epoch gave a second receipt for height 9, and `dasnet get` returned that block | Fixed: `TestFirstOfferDoesNotEndTheWaitForLightNodes`. Later offers than the 6 s still come too late |
| 2 | After that loss, 1 to 7 of 20 repeated keys got a second block | A known issue, beyond the fault model |
| 3 | A drained relay dismissed its subscribers without slack, and the test against that had been inverted | Fixed, and the test is strict again. Circuits still drain without slack |
| 4 | No test had a distant relay any more | `TestDistantRelayKeepsItsWeightAndItsSubscribers` |
| 5 | The adversary forges the weight 1, so no scenario forges a drain | Open; simulated below |
| 6 | A storage node that is paused or partitioned logs a stale head, so it can call an expired block young (from reading) | Open. It fails an honest node's audit only if most others cannot date the block |

Reading found no wrong answer in the approvals, the unused heights, the recovery of offered blocks or the sequencer's witnesses.

**Draining gives an entry no new power.** In a simulation with 7 of 20 relays colluding, the entry named four other honest relays in each of four blocks.
Colluders then were the exits of 37 of 96 circuits with false weights, 42 with false reports of down relays, and 30 without either.
With eight blocks the node left that entry in every trial. So the share of 1.25 bounds one draw, and the entry's health bounds the redraws.
Colluding relays cannot clear a weight at an honest entry that has seen no late push itself. A producer that delays relays can clear a fifth.

### Changed tests and scenarios

| Change | As strict? |
|---|---|
| Exact timers of proofs and recovery calls, error texts, approvals in fixtures, audits, the pruned request | Yes. They follow the changed rules, and several are stricter |
| The tests of the exclusion for trailing | Replaced with the design, and as strict after findings 3 and 4 |
| The expected failure beyond a wave has 81 blocks instead of 65 | Yes, and 80 must pass. But `light-recovery-many`, with 70, now needs one wave, so only simulated tests cover a second. The gain is limited to 65 to 80 blocks that total 32 MiB |
| Rate limits of `large-steady` and `large-load` | Yes. They are the preset `large`, the offered load is unchanged, and the full run sealed all 16 blocks of its peak |
| The timeline of `large-changes` | **No.** It moved after two missed runs, and the test was not wrong. It still covers the target, which names no cold start. Its last 12 blocks are restored, and the first timeline is `large-changes-at-start`, which has not been run since |
| A swarm postpones its garbage collections | No limit or timestamp changed, and separate wallets share no collector. Its gain was not measured alone, so comparisons with earlier commits credit it to the product |
