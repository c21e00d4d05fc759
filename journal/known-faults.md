# Tests of the faults of af5d448

A test that passes after a fix shows little unless it fails without it. So each fix below that has a mutation was undone by that one change,
through `go test -overlay`, and the named test failed. For the other rows the test was only located. Go test names omit the prefix `Test`.

## Broken promises and leaks

| Fault | Mutation | Test |
|---|---|---|
| Two receipts for one height | A start accepts any witness quorum | `StartQuorumsAreExactlyTheWitnessQuorumsThatOldDisksCannotDeceive`, `OldDisksWaitForTheRelaysBeforeTheyVoteOrAnswer`, and on processes `OldDisksOfAThirdOfEachRoleDoNotRepeatAReceipt` |
| | A receipt ignores the confirmation | `RefusalNamesTheMembersThatTheProducerWaitsFor` |
| | A witness does not flush | `ConfirmationWaitsUntilAWitnessQuorumHasTheHeaderOnDisk` |
| | One round of confirmations; restarts are ignored | `MixedWitnessQuorumHoldsTheHeaderAtOneMoment` |
| | A witness hides its restart | `WitnessReplyChangesOnlyWithARestart` (added) |
| | Every ready relay is current | `ServersRestartWithAThirdOfEachRoleDownWhileEnoughAreCurrent` |
| | Catch-up asks a sample of peers | `CatchUpFindsOldHeightsThatOnlyOnePeerHas` |
| | A restored block is not checked | `RestoredCertificateGetsNoReceiptIfItsHeightWasReused` |
| An unreadable available block | No certificate log; lookups wait for catch-up | `CertifiedBlockIsReadableAfterCrashWithAThirdOfStorageAndEveryRelayDown` |
| | f logs instead of f + 1 | `CertificateIsWithheldUntilMoreThanAThirdHaveLoggedIt` |
| | A lookup by hash needs a certificate | `BlockWithAnUnloggedCertificateIsReadableAfterCrash` |
| A repeated nonce | The exit's nonce is zero | `TwoRepliesForOneHeaderShareNoKeyStream` |
| A dead connection counts as live | No keepalive to standbys; one per 70 s; a silent one stays open; no idle timeout on the relay | `BothEndsFreeASilentlyLostStandbyConnection` |
| | A server link's read timeout is an hour | `BothEndsReplaceASilentlyDroppedLink` |
| | No limit on an HTTP port's retransmissions | `AcceptedConnectionLimitsRetransmissions` |
| A proxy setting fails open | No validation | `InvalidProxyVariableIsNamedWithoutItsPassword` |
| | `ALL_PROXY` is ignored | `AnyProxyVariablePreventsDirectConnections` |
| A healthy status while nothing answers | Every open connection is responsive | `UnansweredRequestShowsInTheStatusWithinFifteenSeconds`, `NodeIsNotReadyWhileRelaysDoNotAnswer` |
| | A network change is ignored | `NetworkChangeReplacesDeadConnectionsAtOnce` |

## Stalls and exhaustion

| Fault | Mutation | Test |
|---|---|---|
| A threshold differs from the documented one | | `PauseOfUpToHalfOfTheRelaysDelaysOneBlockBriefly`, `LightNodeSamplesWhileHalfOfTheRelaysArePaused`, `ProducerStartsWithHalfOrAllOfTheRelaysDown` |
| A transient failure is final | A height with only a storage certificate is unused | `OnlyHeightsWithoutAnyCertificateAreReportedUnused` |
| | A new link resets no backoff | `RepairResumesSoonAfterPeersReturnFromALongOutage` |
| | | `NodeSamplesEveryBlockOfAnOutageThatErasedAllRelays`, `RelaysThatAllMissedManyBlocksRepairSixPerSecond` |
| Retries starve new blocks | No block is suspect | `RetriesOfWithheldBlocksShareNoCircuitWithTheNextHeight` |
| A start skips blocks | A node starts at the head | `NodeSamplesTheBlocksCertifiedBeforeItHasAnEntry` |
| The limiter starves large blocks | A block's length counts toward its refusal | `LargeBlockIsServedInTurnBetweenSmallerOnes` |
| Cheap input causes costly work | No frame quota | `FramesWithoutMessagesExhaustTheirQuota` |
| | No fetch quota | `ExitChargesMiddlesForTheShardsThatItFetches` |
| `GOMEMLIMIT` is defeated | A ballast counts against the limit | `RelaySettingsCauseNoCollectionsBelowTheMemoryLimit` |
| A proxy has one client's quota | 100.64.0.0/10 is public | `ProxyInSharedAddressSpaceHasNoQuota` |
| An outdated wallet dials forever | The delay does not grow | `OutdatedNodeReportsItOnceAndBacksOffToAnHour` |

## Silent or misleading failures

| Subject | Test |
|---|---|
| Alerts | `deploy/prometheus/alerts_test.yml` has a case for each |
| Counters | `RequestsThatReachNoHandlerAreCounted`, `InputBeyondALimitIsCountedAndARepeatedOneIsNot`, `InvalidUplinkClosesOnlyItsConnection`, `RequestFailuresReachTheCallerAndKeepTheLink` |
| The devnet's rate limits | `NoticeNamesOnlyTheRateLimitsThatDiffer` |
| Status | `AvailableRunRestartsAfterAnUnusedHeight`, `BacklogExcludesRejectedHeightsAfterARestart`, `OpenExplainsEachConfigurationError` |
| Specifications | `QuotedAndBareKeysAreTheSameKey`, `DialAcceptsAnySuccessStatusOfProxy`. The order of G2 is a sentence in header.md, without a test |
| Release | `ArchivesHoldTheChangelogAndEveryLinkTarget`, `PackageVersionChangesWithTheLinkVersion`, `UpgradeKeepsUpToAThirdOfTheRelaysAsNonVoting`. The restart between upgrade steps is avoided by the order of the documented steps, without a test |
| Example wallet, live page | `web/test/wallet.test.js` and `web/test/dashboard.test.js` have a case for each |
| Docs | `OperationsPageQuotesOnlyTheSamplersReasons`. The sentence on retention has no test |

## Changes that no test noticed

| Mutation | Test |
|---|---|
| No fsync of a shard file, or of the signing record | `NoCertificateWithoutFsync` |
| No fsync of a directory | `SyncFileAlsoSyncsItsDirectories` (added) |
| No fsync of the producer's upload | `UploadIsNotDurableWithoutFsync` (added) |
| A constant nonce in the middle | `MiddleSealsARepeatedReplyUnderANewNonce` |
| No rate limit per connection | `ConnectionOverAQuotaIsReadSlowlyAndDelaysNoOther` |
| No circuit quota at the entry; at the middle | `EntryAndMiddleRefuseCircuitsBeyondTheQuotaOfTheirLink` |
| No circuit quota at the exit | `ExitRefusesCircuitsBeyondTheQuotaOfTheirLink` |
| No shuffle of uploads | `EntryAndMiddleShuffleUploads` |
| No shuffle of circuit requests | `EntryAndMiddleEachApplyANewPermutationToABatch` |

## Mutations that survived

Three survived until the tests marked "added" were written. Without the shuffle of spare keys, the relay's tests of shuffles, spare keys and
unlinkability still passed. With no suspect blocks, `RetriesOfWithheldBlocksStarveNoBlockBetweenThem` passed too, so only the test of the mechanism protects that fix.
