# A catch-up on a slow link never ended

- **Found by** the tester of wallets, with real processes behind a proxy of 4,000 to 8,000 B/s. Following the blocks took 2,250 B/s.
- **Symptom.** A backlog of 300 grew, and the nodes decided 1 to 18 of 60 new blocks, with 23 to 30 failovers each.
- **Cause.** A catch-up asked for 128 heights at any bandwidth. New blocks waited behind them, so the node left its entry, discarded the replies in transit and asked again.
- **Fix.** A window, sized by the delay of replies, limits the old heights. The node stays with an entry whose delay these requests explain.
- **Failed attempt.** With a window only for headers, and an excuse only after a late reply, four of six nodes still fell behind. A relay joins up to 60 KB
  into one message, so the first late reply came after the failover, and each new entry was asked for all open heights.
- **Cost.** A catch-up needs about four more round trips, and 30 more circuits, to reach its full speed at each entry. An entry that answers
  late, to a node with three or more undecided heights, can hold back a new block for a minute instead of 5 s.
- **Test.** `TestCatchUpOnASlowLinkEndsAndSparesNewBlocks`, `TestNewEntryIsAskedForFewOfTheOutstandingOldBlocks` and
  `TestSlowEntryCannotWithholdANewBlockThroughoutACatchUp`, all seen failing.
