# Notices were most of the cost of a mis-encoded block

**Found by** profiles of `bad-encoding-at-rate-limit` and `large-fraud-proofs-at-rate-limit` with 100 storage nodes, 32 relays and 25,000 light nodes on 16 vCPUs.

| Cause | Fix | Test that fails without it |
|---|---|---|
| Each block cost one write and one read on each of 275,000 standby connections, about 25 core-seconds. The servers' own work took about 10 | A relay writes to 2,000 standbys per second, but to all within 4 s. Later evidence joins the scheduled writes | `TestSeriesOfFraudsSharesTheWritesToManyStandbys` |
| A light node processed any number of false notices. Colluders sent up to 144 per second on each connection | It closes a relay that announces more frauds than the rate limits admit | `TestStandbyIsClosedOnlyForMoreNoticesThanTheRateLimitsAdmit`, `TestEntryIsClosedOnlyForAFloodOfNoticesThatAnswerNoQuery` |
| A certificate that followed a large proof by over 2.5 s made every node start its download | In a series, the relay holds that notice for 3 s | `TestLateVotesCauseNoDownloadOfTheLargeProofsOfASeries` |
| A relay held the proofs of a series for 4 s although too few storage nodes were connected for a certificate | It then sends them at once | `TestSeriesWaitsForNoCertificateWhileAStorageQuorumIsDown` |
| Building a 1.1 MB proof allocated a tree per column, which took two fifths of the decoding time | The paths come from the routine that hashes all columns at once | The vectors show that the proof is unchanged |

Single runs of that network. None ran out of memory with these fixes. The earlier code was measured only on 16 cores, in another session.

| Scenario | Cores | Last rejection | Before |
|---|---|---|---|
| `bad-encoding-at-rate-limit` | 16 | 18.7 s and 24.1 s in the burst; 1.7 s and 4.1 s on the last block | 28.9 s; 10.0 s |
| | 32 | 5.1 s; 1.3 s. All checks passed | |
| `large-fraud-proofs-at-rate-limit` | 16 | 40 s, and one block was never published. This preceded the entry's quota, the hold of large proofs and the devnet's change | Out of memory |
| | 32 | 11.1 s on one block, at most 9.6 s on the others; 3.9 s on the last | |

Core-seconds per block on 32 cores, once the burst has drained. Half of the reference machine has 32 per block, which leaves nothing to drain a burst.

| Scenario | Storage nodes | Honest relays | Light nodes | Producer and colluders |
|---|---|---|---|---|
| `bad-encoding-at-rate-limit` | 6 | 10 | 16 | 0.5 |
| `large-fraud-proofs-at-rate-limit` | 10 | 9 | 17 | 3, and 12 while their connections were open. Their memory grew by 6 GiB |

That is 0.1 s per storage node, 0.4 s per relay and 0.7 ms per light node, without its signature checks. In the burst, over half of the storage nodes' time is
system time while their memory grows, probably page faults. **P3 still fails at the reference ratio of nodes to cores**, and separate machines were not measured.

**Cost.** At the reference load, a node whose entry conceals a fraud hears from each honest standby within 4.5 s instead of 1.5 s. The first of its usual seven is much earlier,
but a node with one honest standby has little margin left. Relays with at most 2,000 standbys keep their deadline. If connected storage nodes withhold their votes, a series of large proofs is 3 s later on relays with over 1,024 connections. No format changed.

**The devnet.** A saturated colluder started new rounds of false notices before the earlier ones were written, until it missed the producer's notice for 20 s. It now has at most eight writers per block.

**Old heights.** At first all of an entry's notices up to the head were exempt, because they might answer a query. Each query now exempts a fixed number, on the connection that got it.

**Still open.** Storage nodes that stay connected and do not vote still delay a series by 4 s (`TestKnownIssueBurstOfProofsWithoutACertificateIsRejectedLate`).
Without that wait, the test's node at 1.28 Mbit/s needed 8.0 to 13.7 s in 16 runs, and met the deadline in 3: its connections share the link, so it requests some proofs twice.
A review found that no test covered this case any more. `TestKnownIssueBurstOfProofsIsRejectedLateWhileAStorageQuorumIsDown` restores it, with the same throttle and deadline.
