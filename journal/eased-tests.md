# Review of the Go tests that were loosened or removed after af5d448

The reviewer wrote none of these changes. Each strict form whose interface still exists was run against the current code.
The tightened tests of relay/monitor_test.go passed 25 runs in a row.

## Loosened tests

| Test and change | Result of the strict form | Now | As strict as before? |
|---|---|---|---|
| Detection of half of the relays, 2 to 3.5 s (818bd46) | Fails at 2 and 2.5 s, because the lateness of half starts a grace period | 3 s | **No**, 1 s slower. af5d448 had no such case |
| Detection of an idle third, 9 to 10 s (818bd46) | 9 s failed 1 of 5 runs | 10 s | **No.** af5d448 took 2 s, with four times the heartbeats. After a block it still takes 2 s |
| Return of resumed relays, 1 to 8 s (818bd46) | Passes for half and for an idle third. A third that missed a push is excluded for 6 s, so it fails up to 5 s | 1 s, 1 s and 6 s | Two cases restored. **No** for the third |
| `...CausesOneFailover` became `...CausesFewFailovers` (818bd46) | Fails at height 1, where it expected that one missed push excludes nobody | Restored, expecting the exclusion from height 1. The newer test allows 1 failover instead of 4, and 1 minute for the return instead of 16 | Yes for the failovers. Tolerance of a single missed push is gone by design |
| `answerDelay`, 3 to 5 s (06bdffa) | Only `TestRejectedBlockHasNoAnnouncementAndNoSamples` fails: an uncertified header waits two ticks instead of 2 s | 5 s, because with 3 s an assertion that nothing is announced could pass too early. `TestNewCircuitsDeliverTheirSamplesWithinThreeSeconds` keeps the old bound for circuits | Yes for circuits and samples. **No** for uncertified headers |
| Obstructing relays that nobody reports, 5 to 7 blocks (06bdffa) | 5 blocks fail with 1 of 8 seeds, and prompt verdicts straight afterwards with 2 more | 6 blocks, and then 12 that may each need a retry | **No.** The sampler recovers from this attack more slowly than at af5d448 |
| Unknown reasons in test/e2e/bad_relays_test.go (cda5751) | Not run. It depends on when a node learns of the block | Unchanged: the slowest verdict takes at least 2 s | Nearly. Both only show that the attack had an effect, and a node reports "unknown" after those 2 s. The promise, `requireAllAvailable`, is unchanged |

## Names that are gone

The last row went in this round, so there are 23.

| Name at af5d448 | Replacement | As strict? |
|---|---|---|
| `TestStorageNodesWithOldDisksCannotEstablishAbsence` | There was none | **Restored**, for both versions of the commitment |
| `TestCommitmentEncoding` | Only the contract tests fixed the layout | **Restored**, for version 2 |
| `TestEmptyFramesOfAnExitCauseNoDummies` | `TestRepeatedEmptyFramesOfAnExitCauseOneDummyPerCircuit`, for a known block | **Restored** unchanged, for an unknown block |
| `FuzzParseCommitment` | `FuzzVerify` | Yes for the bytes: every change must be invalid. Hexadecimal text has one fixed case |
| `TestStatusIs404OnlyIfBlockCannotExist` | `TestValidCommitmentIsAnsweredWithItsBlockOr503`, `TestInvalidCommitmentStaysEmptyWhateverServersKnow`, `TestLegacyCommitmentsFollowThePinnedList` | Yes. No answer of a server establishes absence any more |
| `TestBurstThatKeepsRelaysBusyCausesNoRetry` | `TestBurstThatMakesAllRelaysLateCausesNoRetry` | Yes: no retry for 40 s instead of 20, and verdicts in 6 s instead of 30. It sends a keepalive before it counts polls |
| `TestFalseReportsOfLoadDoNotProlongAnAttack` | `TestRelaysThatEndNoReplyDelayFewBlocks`, `TestObstructingRelaysThatAreNotExcludedDelayFewBlocks` | Only if relays report the attackers. Otherwise **no**; see above |
| `TestSteadyStateCostsFewPollsAndOneCircuitPerFourBlocks` | `TestSteadyStateCostsOnlyKeepalivesAndOneCircuitPerFourBlocks` | Yes for dials and circuits. **No** for polls: 72 instead of 32 with 64 relays, the cost of keepalives through a NAT |
| `TestVerdictClearsEarlierReportsOfLoad` | None | Obsolete: relays no longer report load |
| `TestIsBusyOnlyWhileMostCircuitsWait` | `TestMinorityCannotStartAGracePeriod`, `TestLatenessOfMostRelaysEndsNoReplyAndAnswersNoWatch` | Yes for the same cases. The end of the period is bounded by 30 s instead of 4 |
| `TestOneSubscriberCannotMakeItsEntryBusy` | `TestMinorityCannotStartAGracePeriod`, case "the path of most circuits" | Yes |
| `TestCongestionOutlastsABacklogAndDelaysDownReports` | `TestGracePeriodKeepsAStragglerButNoDeadRelay` | Yes: a dead relay is found within the same 8 s. It does not test when the period ends |
| `TestOnlyAPersistentlyLateExitIsSlow` | `TestRelayThatTrailsOnConsecutiveBlocksDismissesItsSubscribers`, `TestBlockThatAMinorityPushesExcludesNoRelay`, `TestGracePeriodKeepsAStragglerButNoDeadRelay` | Yes, and on whole relays. The first was added only in this round |
| `TestWritesPerSubscriberDoNotGrowWhenRepliesArriveOneByOne` | `TestSubscriberGetsOneWriteWhenRepliesArriveOneByOne` | Stricter: 1 write instead of 4, in shuffled order |
| `TestSilentThirdIsFoundDownAndOnlyItsCircuitsEnd` | `TestSilentRelaysAreFoundDownAndOnlyTheirCircuitsEnd` | **No**; see above |
| `TestHeartbeatsWithoutAnIncarnationEndNoRound` | `TestHeartbeatWithoutAnIncarnationLeavesItsSenderDown` | Yes, renamed |
| `TestRepeatedRecoveryCallsBackOff` | `TestRepeatedRecoveryCallsBackOffAndWaitForADelivery` | Yes: the same times, and two more cases |
| `TestSubscriberGetsTheProofAndStandbyGetsANotice` | `TestEveryConnectionGetsANoticeAndTheProofOnlyOnRequest` | Yes for the new protocol, in which subscribers request the proof too |
| `TestReplyOpensOnlyIntactAndForItsHeader` | `TestReplyOpensOnlyIntactAndNamesTheInvalidLayer` | Stricter: it checks which error |
| `TestUploadOpensOnlyOnItsPathAndForItsBlock` | `TestUploadOpensOnlyOnItsPathAndForItsBlocks` | Yes for path and block. It no longer checks the layer's length |
| `TestCompactCipherMatchesReferenceAcrossCollections` | `TestCompactCipherMatchesReferenceAndKeepsItsKeyOnlyAfterALargeMessage` | Yes for the ciphertexts. The key is now dropped by message size, which it checks |
| `TestDialReportsRetryTimeUntilAdmitted` | `TestFullRelayRefusesWithARetryTimeAndServesTheAdmitted`, at the relay | Obsolete: the link's admission hook was unused and was removed |
| `TestBurstDisplacesOnlyOldBlocksOfAStorageNode` | `TestServerKeepsEveryBlockForAMinuteAtTheDefaultRateLimit` | Stricter: no block is displaced |
