# One relay with a short retention stalled every catch-up

- **Found by** the operator tester. Wallets needed 28 s to over 90 s for 16 blocks instead of 0.5 s, also after that relay's network file was corrected.
- **Cause.** The relay silently drops replies up to its pruned height, which a refill does not lower.
- **Fix.** It compares with its admission floor, so after the correction it forwards the refilled blocks. The [storage nodes' reports](block-renewed-only-on-relays.md) still exclude pruned ones, as for a new disk.
- **Cost.** None.
- **Open.** Until the correction, circuits through it wait for the timeout of old blocks (`TestCircuitThroughARelayWithAShortRetentionFailsQuickly`, expected to fail).
  Refusing them was not tried: a circuit spans up to 32 heights, so every honest relay would also refuse those that straddle the network's pruned height.
- **Test.** `TestRelayForwardsRefilledBlocksAfterItsRetentionHasGrown`, seen failing.
