# Storage nodes could force further releases of uploaded cells

**Found by** the authors of the recovery, who documented it as a limit of P5.

**How it showed.** A relay closed a recovery call only when the block reached it, and only storage nodes rebuilt blocks. Colluding storage nodes could
keep the block and poll on. Every 4 s exits then released the cells of the few nodes that had uploaded since, and each such release adds about 1 x chance.

**Fix.** Two relays rebuild the block from the released cells if it has not arrived 1.5 s after their first release, and send it directly to the
relays whose calls stay open. They are the first two of the header's ranking that have released cells, so storage nodes gain nothing by not calling them.
Relays then cache the block's shards, so a new call does not open either. A recovery no longer needs an honest storage node to decode.

| Not built | Reason |
|---|---|
| An exit stops once it has released its share of a decodable set | The producer can upload three quarters of the square in an undecodable pattern, and the block would be lost |
| Relays exchange bitmaps of their cells | One lying relay could stop all releases |
| Every relay rebuilds | 64 x 120 MB per reference block whenever honest dispersal is slow |

**Cost.** If honest collectors need over 1.5 s, two more nodes collect the block. A relay holds up to 128 MiB of squares for that. Relays may now send
kind 64 to each other; older relays refuse it, and then only storage nodes can rebuild. The devnet's check `recovery` also accepts an honest relay's report,
because a relay can now finish first. A tester noticed that it then passed although no storage node got the block. It now also requires an honest storage node's report
that it rebuilt or received it, which two more cases of `TestEveryCheckRejectsItsIncorrectHistories` cover.

**What remains.** If collecting and sending take over 2.5 s, as for an 8 MiB block to 63 relays over 1 Gbit/s, one further release happens. Delaying it
would spend P1's time whenever the first release is really too small.

**Test.** `TestWithholdingARebuiltBlockForcesNoFurtherRelease`, in which all storage nodes and the first relay of the ranking collude.
