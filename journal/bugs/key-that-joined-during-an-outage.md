# A key that joined during an outage is lost with the producer's disk (open)

A second key joins a block while no server is reachable, and gets a 503. The producer then loses its disk, and the retry gets a block of its own
(`TestKeyThatJoinedDuringAnOutageSurvivesTheLossOfTheProducersDisk`, expected to fail). No receipt is wrong: two keys get two blocks.

**No complete fix exists.** The lost disk was the only holder of the join. Let the first key get its receipt from the new process before the second retries.
Every surviving disk and the request are then the same as in a run where the second key is a new submission of the same bytes, which must get a new block.

**Attempt, dropped.** For the other order, an unknown key can join a recovered block that has the same bytes and no delivered record. Five lines in `takeRecoveredBlock`
made the test pass. But servers of ae93e62 count as having stored a delivered record and keep none, so during an upgrade a sent receipt can leave only undelivered
records. The attempt then gave that receipt to a new submission, which loses a block
(`TestEmptyDiskDoesNotReuseAReceiptThatServersOfAnEarlierReleaseWitnessed` failed with it). That is worse than the duplicate.
