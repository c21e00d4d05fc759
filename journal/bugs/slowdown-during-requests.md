# A slowdown during many requests delays new blocks (open)

A tester saw it. In the simulation, a link that drops to twice the rate of new blocks (4.4 kB/s) during 42 requests left the node 77 blocks behind after 400 s, and it was still falling back.
Without requests it stayed current. At three times that rate it was 2 to 6 blocks behind.

**Cause.** One or two queued old blocks make the next new one overdue before any reply was late, so the node fails over. Each new entry sends all pending blocks again,
while the former entries' data still fills the link, which causes the next failover. That continues after the last request has ended.

| Attempt, at five moments of the slowdown | Result |
|---|---|
| No circuits for requested blocks beyond their window | At most 3 blocks better, and one case worse: 11 instead of 6 |
| None while a new block is late | Every case still falls at least 30 blocks behind |
| Three requests make an entry count as congested | Three cases stay within 9 blocks, two still diverge. A case that was 1 block behind became 4, and an entry can hold a node longer |

None was kept. A fix would have to carry the evidence of a slow link across failovers, which changes failure detection for every wallet.

**Test.** `TestSlowdownDuringManyRequestsDoesNotDelayNewBlocks`, expected to fail.
