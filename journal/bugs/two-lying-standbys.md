# Two lying standbys move a node during a backlog

Open. `TestTwoLyingStandbysCannotMoveANodeDuringABacklog` shows it. The review of the relays' design found it.

**Attempt.** The node watched all standbys, and stayed for up to 20 s while more connections lacked the block than had delivered it. That test then passed,
but `TestOneStandbySufficesOnlyIfTheEntryConfirmsItsDelay` failed: a faulty entry and one colluding standby held the node.

**Why no count fixes it.** With 12 relays, a node has five connections, and up to four of them collude. It receives the same messages in two cases:

| The entry and two standbys report a backlog | Two standbys report a delivery | The node should |
|---|---|---|
| Honestly | Falsely | Stay |
| Falsely | Honestly | Leave |

A needless move costs 8 circuits, and the timeout doubles with every second one. Staying costs a verdict, and the attackers need no backlog for it. So the node leaves.
A fix needs evidence that a standby cannot forge, such as delivery reports signed by over a third of the relays, or circuits through both relays at once.
