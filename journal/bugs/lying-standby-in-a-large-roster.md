# One lying standby kept a new node undecided

- **Found by** a tester, from reading the [fix for pruned blocks](pruned-block-available.md).
- **Symptom.** With about 84 or more relays, a node that had lost a circuit reported every block "unknown" if one standby claimed to have pruned it.
- **Cause.** Over a third of the relays must then vouch for the first block. Eight paths and eleven connections are at most 27, and the node never sought more.
- **Fix.** It requests one class again, through relays that have not yet served the block, until enough have. The threshold is unchanged. It stops once most
  connections report the height pruned, except in a recent block's first minute.
- **Cost.** Only with more than 33 relays: one circuit and round trip for each two missing relays, from the retry budget. Those exits see the same four cells.
  Beyond about 700 relays that exceeds the budget's burst, so the first verdict can still be very late.
- **Test.** `TestLyingStandbysAndALostCircuitDoNotKeepANewNodeUndecided`, seen failing.
