# Offers revealed which blocks a wallet had asked for

- **Found by** a tester, from reading.
- **Symptom.** After each start, an on-demand node gave its entry the headers of all blocks that it had checked within its retention, also from a new address.
- **Cause.** The [fix for heights below the head](lost-heights-below-the-head.md) offered all records, and did not tell followed blocks from requested ones.
- **Fix.** A status bit marks a block that was sampled only on request. It is offered only to an entry whose status lacks its height, as in ae93e62.
- **Cost.** Below the servers' head, such a block depends on the offers of nodes that followed it, whose cells a recovery needs anyway.
  An entry that reports no blocks still gets the headers. Records of earlier releases have no such bit.
- **Test.** `TestRequestedBlockIsOfferedOnlyToAnEntryThatLacksItsHeight`, seen failing.
