# A replaced producer process reported ready

A tester noticed that a process whose servers had all moved to its replacement still answered `/readyz` with 200, so a load balancer would keep sending it blocks.
Readiness was set once, at the start. It now also requires links to two thirds of the storage nodes, which only one process can have.

**Cost:** the only producer is also not ready during such an outage, although it still takes submissions.

**Test:** `TestProducerWithoutLinksToAStorageQuorumIsNotReady`.
