# A catch-up was dropped while no relay answered

A tester found it while checking the [fix for interrupted catch-ups](interrupted-catch-up.md). All relays were paused for 68 s, and a light node gave up 392 missed heights.

The minute that a catch-up may last without progress was reset only when the last connection closed. A node keeps its connections while no relay answers.
The minute now ends only while the node is connected, and starts again with the first data after a silence.

Cost: a node that is not connected keeps the blocks above its backlog, as it does without connections.

Test: `TestCatchUpOutlastsSilentRelays`.
