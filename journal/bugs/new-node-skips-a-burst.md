# A new node skipped a burst that was certified while it connected

- **Found by** reading the [journal](../unused-heights.md#the-first-height).
- **Symptom.** Of blocks certified less than 400 ms apart between a node's start and its subscription, only the last ones were sampled.
- **Cause.** The node estimated their number from its delay, because no message told it when a block was certified.
- **Fix.** The entry reports the ages of its newest certificates, in revision 1 of the light messages. The node starts at the lowest one that is younger than itself.
  The ages come from the ledger, so a restart keeps them, and a relay that has just caught up reports them too young, which only adds blocks.
- **Cost.** About 160 bytes per subscription at one block every 4 s. A lying entry can make a new node sample 32 earlier blocks.
  One that overstates the ages, or an earlier release, leaves the node with its estimate. `first_height` shows the result.
- **Tests.** `TestNodeSamplesAFastBurstThatIsCertifiedWhileItConnects`, and `TestNewNodeStartsAtTheFirstBlockCertifiedDuringItsDial` with real relays. Both were seen failing.
