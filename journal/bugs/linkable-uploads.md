# P5 failed in some runs of the recovery scenarios

**Found by** runs of the suite. `linkability-recovery-many` scored 51.8% on pairs from two blocks, and `linkability-recovery` once did not exclude 1.25 x chance.
A temporary breakdown of the guesser's gain by rule and evidence showed three causes. Retried rounds were not among them: no examined run had a second release.

| Cause | Effect | Fix | Test |
|---|---|---|---|
| A node that restarted after its answer drew new exits, so storage nodes got its cells twice | 1.18 x and 51.7% in a run in which a fifth of the nodes did | The first exits derive from the node's secret and the header hash | `TestUploadsKeepTheirExitsAcrossARestart` |
| After an outage a node's entry is rarely a preferred relay, and was stored as a contact only at the next verdict. After a restart it became an exit, and matched the node's disconnection with its new circuits | 1.27 x in one run | A new contact is stored at its greeting | `TestEntryAfterAnOutageIsNoExitAfterARestart` |
| One upload carried a cell of each called block | 0.6 points on pairs from two blocks | Below 32 relays, up to four called blocks get separate uploads. Exits scatter whenever they have several calls | `TestExitCannotLinkUploadedCellsOfTwoBlocks` |

Afterwards, four at a time on 32 cores, with the same workloads and guessers:

| Scenario | Passed | Uploader, x chance | Pairs of one block | Pairs of two blocks |
|---|---|---|---|---|
| `linkability-recovery` | 10 of 10 | 0.97 to 1.09 | 50.8% to 51.1% | |
| `linkability-recovery-many` | 4 of 4 | 1.00 to 1.05 | 50.2% to 50.6% | 51.0% to 51.1% |

**Cost.** A recovery of two to four blocks needs up to four times the key agreements. No format changed. Relays must be upgraded before light nodes:
older exits release separate uploads themselves, which scored 53.0% on pairs from two blocks, because a node's exits exclude its contacts.

**Still open.** Five or more blocks share their uploads, so they should still score the 51.7% that four did with 20 relays, and exceed 52% with about 16 or fewer
(`TestExitCannotLinkUploadedCellsOfFiveBlocks`). The limit of four equals the scenario's number of blocks, so the scenario no longer measures shared uploads.
Splitting every call into four lists was tried. In one run on busy cores, `light-recovery-many` then recovered only 64 of its 70 blocks within 30 s, and P1 matters more.
A fix without more key agreements would send each cell encrypted through one exit and its key through another, to meet at a third relay. That needs new formats, and
puts six relays on a cell's path.
