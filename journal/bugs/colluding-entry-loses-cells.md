# A colluding entry kept its clients' cells out of every recovery

**Found by** reading the code for the documented limit that cells on a path with a colluding relay are lost "until a later call draws other paths".

**How it showed.** Later calls drew other middles and exits, but every call came from the node's entry and every upload went through it. An entry that
serves samples correctly is never left, so a colluding third of the relays removed a third of the cells for good. An 8 MiB block needs the cells of about 22,200 nodes,
so it was lost although up to 33,000 holders were online.

**Fix.** Relays send repeated calls to their standby connections too. A node answers one standby, drawn at random every 26 s, through that standby.
Its repeat delay and quota are separate from the entry's, so neither can suppress the other. No format changed: older nodes ignore a standby's call, and older relays send none.

**Cost.** A repeated call causes up to twice the uploads, and one standby learns which of the called blocks the node answers for.

**What remains.** If a third of the relays discard uploads, a path works with probability 0.3, so several calls and more than 30 s may be needed.

**Tests.** `TestCellsAreUploadedThroughAStandbyDespiteTheEntry`, `TestOnlyRepeatedCallsReachStandbys`.
