# A lost block that wallets had only requested was never offered between retained ones

- **Found by** a tester of the [offers' privacy](offers-reveal-requested-blocks.md), whose fix caused it.
- **Cause.** A node offers a requested block only to an entry that lacks its height, and a status shows only the two ends of the entry's range.
- **Options.** Offering all blocks, or asking about their heights, shows an honest entry every request. A fingerprint for each height costs 150 kB and more per start.
  Offers through circuits need a new format on all three hops.
- **Fix.** Every node asks a new entry for all of its gaps. An honest entry still learns only blocks that it lacks, and a liar no more than with a false status.
- **Cost.** A new message, which earlier relays do not send and earlier wallets do not ask for. 37 bytes up per subscription, and at most 4 kB down if there are gaps.
  While nodes subscribe, a relay scans its ledger's summaries every 5 s. With over 256 gaps, it is also offered the requested blocks between the lowest ones.
- **Tests.** `TestRequestedBlockBetweenRecoveredOnesIsOffered` and, with real relays, `TestLightNodeIsCalledForARequestedBlockBetweenRetainedOnes`, both seen failing. `TestMissingHeightRevealsNoOtherRequestedBlock`.
- **Open.** A height that has another block is no gap: `TestRequestedBlockAtAReusedHeightIsOffered`.
