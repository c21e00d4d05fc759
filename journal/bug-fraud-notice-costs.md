# Notices were most of the cost of a mis-encoded block

**Found by** profiles of `bad-encoding-at-rate-limit` and `large-fraud-proofs-at-rate-limit` with 100 storage nodes, 32 relays and 25,000 light nodes on 16 vCPUs.

| Cause | Fix | Test that fails without it |
|---|---|---|
| Each block cost one write and one read on each of 275,000 standby connections, about 25 core-seconds. The servers' own work took about 10 | A relay writes to 2,000 standbys per second, but to all within 4 s. Later evidence joins the scheduled writes | `TestSeriesOfFraudsSharesTheWritesToManyStandbys` |
| A light node processed any number of false notices. Colluders sent up to 144 per second on each connection | It closes a relay that announces more frauds than the rate limits admit | `TestStandbyIsClosedOnlyForMoreNoticesThanTheRateLimitsAdmit`, `TestEntryIsClosedOnlyForAFloodOfNoticesAboveTheHead` |
| A certificate that followed a large proof by over 2.5 s made every node start its download | In a series, the relay holds that notice for 3 s | `TestLateVotesCauseNoDownloadOfTheLargeProofsOfASeries` |
| A relay held the proofs of a series for 4 s although too few storage nodes were connected for a certificate | It then sends them at once | `TestSeriesWaitsForNoCertificateWhileAStorageQuorumIsDown` |
| Building a 1.1 MB proof allocated a tree per column, which took two fifths of the decoding time | The paths come from the routine that hashes all columns at once | The vectors show that the proof is unchanged |

**Cost.** At the reference load, a node whose entry conceals a fraud hears from each honest standby within 4.5 s instead of 1.5 s. The first of its usual seven is much earlier,
but a node with one honest standby has little margin left. Relays with at most 2,000 standbys keep their deadline. If connected storage nodes withhold their votes, a series of large proofs is 3 s later on relays with over 1,024 connections. No format changed.

**The devnet.** A saturated colluder started new rounds of false notices before the earlier ones were written, until it missed the producer's notice for 20 s. It now has at most eight writers per block.

**Still open.** Only new notices have a quota. An entry that names old heights, or a relay that repeats messages which the node ignores, can still make it read without limit.
Storage nodes that stay connected and do not vote still delay a series by 4 s (`TestKnownIssueBurstOfProofsWithoutACertificateIsRejectedLate`).
Without that wait, the test's node at 1.28 Mbit/s needed 8.0 to 13.7 s in 16 runs, and met the deadline in 3: its connections share the link, so it requests some proofs twice.
