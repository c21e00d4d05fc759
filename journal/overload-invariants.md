# The overload invariants

[Rounds](rounds.md) replaced the evidence clock and the timeouts per circuit that this page describes.

## Problem

In commit 680bb75, lateness expired beacons, which caused dials, hints and retries, which caused more lateness. Every timeout was in
seconds, and a second is no evidence against one relay when all are late.

## Design

Timeouts that create work count answers to polls. A stalled network gives none, and a busy one gives few that count a quarter each.
A sample times out after about 3 s in a healthy network, after about 45 s in a busy one, and never in a stalled one. That replaces the
congested mode, beacons, audits, clock estimation, moves and the rules on late timers. `internal/sampler/tuning.go` holds the values.

| Invariant | Mechanism | Tests |
|---|---|---|
| 1. Lateness creates bounded work | The evidence clock and one retry budget | `TestStallOfAllRelaysCausesNoDialAndNoCircuit`, `TestOneBudgetBoundsDialsAndCircuits`, `TestCongestionOutlastsABacklogAndDelaysDownReports` |
| 2. Control comes first | Priorities on links and in outboxes ([control-first.md](control-first.md)); [standing connections](standing-connections.md) | `TestHeartbeatsOvertakeSampleFrames`, `TestStalledBulkHandlerDelaysNoControlMessage` |
| 3. Admission is explicit | A refusal with a retry time | `TestFullRelayRefusesWithARetryTimeAndServesTheAdmitted`, `TestNodeReturnsToHealedRelays` |
| 4. Queues are bounded | Quotas per peer; one write per block and subscriber | `TestFullRequestQueueAnswersOverloadedToThatPeerOnly`, `TestWritesPerSubscriberDoNotGrowWhenRepliesArriveOneByOne` |
| 5. The producer cannot set the load | Rate limits in the network file | `TestProducerCannotExceedTheRateLimits`, `TestFraudProofsCountTowardTheRateLimits` |

## The budget's arithmetic

At 0.58 tokens per second, 50,000 nodes open 29,000 circuits per second. Each of 43 relays is the middle of 680 and the exit of 680.
At an estimated 0.1 ms per layer that is 0.14 cores, beside 0.15 cores for 1.5 times the steady load.

The requests are thus affordable, but their replies may not be. A middle and an exit do not learn that a circuit was closed, because the
time of that message would link the three hops. They serve it to the end of its span, 16 blocks on average. If every token replaced a
whole subscription, a node would have 37 closed circuits beside its 8 open ones, and a relay would need about 0.8 cores in all.
Four-core relays carry that. One-core relays behind a user-space tunnel do not, so they depend on the evidence clock to keep nodes far
from their budget. **Invariant 1 is not met for them.**

Requests for fraud proofs are outside the budget, because P3 has a deadline in seconds. A node that is 4.4 s late has asked all of its
standbys, so lateness can multiply the bytes of a proof by 12. That feedback loop remains.

## What failed

- Polls every 2.1 s cost a quarter of the relays' CPU time. A node now polls only when a block is overdue.
- A relay that reported load when half of its circuits waited could be made to by a faulty third. The threshold is three quarters.
- A load report that ended with the relay's own backlog. See [multi-machine.md](multi-machine.md#results-for-the-redesigned-sampler).
