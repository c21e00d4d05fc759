# After a recovery, the producer kept assigning heights below the head

A tester found it while checking the recovery fixes. One new block was certified at height 4 before heights 45 to 50 were recovered. The producer went on with 5, 6 and 7,
which no light node sampled, because they were below its first height.

The producer asked for the network's height only until its first certificate and while a block was overdue. Storage nodes sign any free height, so none was overdue.

It now also asks every 5 s. It follows only a height that both quorums report, so that a malicious server with a huge signed header gains no way to stop a running producer.

Cost: one request to each server, and at most one write of the last height, every 5 s. Blocks that get their height before that request can still be below the head.

Tests: `TestRunningProducerContinuesAboveARecoveredBlock` and `TestRunningProducerIgnoresAHeightThatOnlyOneRoleReports`.
