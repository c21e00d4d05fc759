# The audit failed honest nodes and passed colluders

## Problem

`dasnet audit` must decide whether a node may have pruned a block, and headers have no time. It inferred a block's age from who else had pruned it.
Retention pauses while a server is down and restarts with a new disk, so "I still have it" did not mean "it is young".
[Four](audit-after-disk-replacements.md) [earlier](audit-unknown-join-height.md) [fixes](audit-fails-nodes-after-restarts.md) [traded](audit-after-a-burst.md) false failures against missed liars, and left six tests that were expected to fail.

## Options

| Option | Result |
|---|---|
| A time in the header | The producer may lie, so every voter needs a synchronized clock |
| The auditor keeps the heads that it has seen | Exact, but the first audit and an occasional one know nothing |
| Ledgers keep a wall-clock time per record | A migration of every ledger, and a new disk still stamps old blocks as new |
| Each storage node samples its head 64 times per retention period (chosen) | A file of at most 2 KiB. A node that was down or has a new disk has no sample there, and so abstains |

An honest node now calls a block young only if it is. The rule is one comparison, of the nodes that call it young with those that call it expired or pruned.
The join height, the older half of the heights and the excuse by a third are gone. Only storage nodes are asked, because relays can all be cut off while blocks are certified.

## Result

Four of the six tests pass, and so does one for an outage of five nodes of six. Two cases remain, and both pass a liar and fail no honest node:

- As many liars as honest nodes that can date the block.
- Blocks from before the upgrade, which nobody can date. For them one liar suffices, where it took a third before. That ends one retention period after the upgrade.
