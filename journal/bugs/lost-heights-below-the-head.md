# Lost blocks below the head were never offered

The tester of sampling found it. All servers were restored from a backup, and a new block was certified before the light nodes returned.
The blocks in between were never recovered, and `dasnet get` said that they did not exist.

A light node offered only heights outside its entry's range from the oldest record to the head. No message shows a gap or another header within that range.

Relays lose all records only through restarts, and hints carry their incarnations. A node now offers all of its headers when it starts, and whenever two thirds of the live
relays have new incarnations. A digest of each range of heights would be cheaper, but needs a new link version, which locks out released wallets.

Cost: 182 bytes for each retained block after each start of a light node, which is 1% of what sampling that block took. The entry learns which blocks the node retains.

The devnet's P1 check passed this run, because it rebuilt old blocks only after `destroy-copies`. It now also does so once every storage node has had an old or empty disk.

Tests: `TestHeadersBelowTheHeadAreOfferedAfterAStartOrARestartOfHalfOfTheRelays`, and the scenario `light-recovery-old-disks`, in which P1 was violated before the fix.
