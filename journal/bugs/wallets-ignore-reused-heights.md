# After a long restore, wallets silently sampled no block

- **Found by** the tester who recorded a history of the core. Servers returned from a backup of height 2 after the wallets' records up to 22 had expired.
  Heights 3 to 7 got receipts, no wallet sampled them, and every status looked healthy.
- **Cause.** `head` and `first_height` never decreased. With nothing left to offer, wallets could not make the producer continue above 22.
- **Fix.** A new certified block below `first_height` makes a node without a stored available block poll its relays. If most report a head below the heights
  that it has passed, it follows the network from that block on.
- **Rejected.** Low statuses alone as the trigger: restored servers report them before other wallets' offers arrive, and a node would then catch up on heights that are lost.
  Requiring all relays: one liar would keep the node blind.
- **Cost.** One poll and one failover. Most of an idle node's relays together can make it sample retained old blocks again. Those still need evidence of retention.
- **Limit.** A node that is offline until the network has passed its old head does not notice. Its `first_height` claims nothing about those heights.
- **Test.** `TestNodeFollowsRestoredServersThatUseHeightsAgain`, seen failing. `TestEntryAloneCannotLowerTheFirstHeight` guards the poll.
