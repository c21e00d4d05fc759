# Colluding relays made a pruned block available

- **Found by** reading the documents (item 18).
- **Symptom.** Twelve of 64 relays, well under a third, could keep a pruned block and make a node report it available. For the newest eight blocks of a
  connected node, three sufficed if the servers' retention was shorter than that in the node's network file.
- **Cause.** The node asked for 12 distinct relays, the size of a *random* set that includes an honest one. After lost circuits the set is not random,
  because a colluding entry ends every circuit with an honest relay. And a block that arrived live skipped the check for as long as it was sampled.
- **Fix.** Twelve relays suffice only if they are all of the node's connections, or no circuit was lost. Otherwise over a third of the roster must vouch.
  A live block skips the check for one minute.
- **Cost.** Availability, with more than 33 relays only. A node that has lost a circuit and lacks a connection decides old blocks once it has replaced that
  connection, unless its paths already cover a third. If a connection falsely reports a height pruned, such a block can stay "unknown".
  A tester noted from the code that this includes a node's first live block, and then every later one, with about 84 or more relays: one block's paths never cover a third. That is [fixed](lying-standby-in-a-large-roster.md).
- **Tests.** `TestThirdOfManyRelaysCannotMakeAPrunedBlockAvailable` and `TestLateSamplesCannotMakeAPrunedHeadAvailable`, both seen failing with "available".

## What remains

More than a third of the relays can still do it, for example 3 of 6. No threshold removes that: a node must decide old blocks with a third of the relays down, so
the other two thirds, or any set that it accepts, can lie together. A higher threshold would trade the progress of honest networks for colluders beyond the fault model.
