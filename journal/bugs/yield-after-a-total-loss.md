# After a loss of all servers, light nodes had no circuits or standbys

- **Found by** the scenario `light-recovery-server-churn`, and by reading.
- **Symptom.** Even on an idle network a node had no circuits for 10 to 15 s and no standby for 20 to 60 s, in which its entry could conceal a fraud.
  One relay could cause that after any disconnection, by reporting an empty ledger.
- **Cause.** The delays that put uploads first were fixed.
- **Fix.** They now grow with the time by which a dial exceeds the node's fastest one, and are whole at 400 ms. The first standby follows within 9 s regardless,
  and a greeting with a head ends the delay of the standbys.
- **Cost.** With 12,500 nodes, 16 relays and 2 MiB on 8 saturated cores, three runs each: the rebuild took 15.2, 17.0 and 20.9 s instead of 14.5, 16.0 and 20.5 s.
  The next block's p99 was 7.2, 7.9 and 15.5 s instead of 4.6, 6.3 and 18.6 s. Only the slowest run of the old code missed a block. The reference load was not measured.
- **Tests.** `TestNodeIsReadyForTheNextBlockFiveSecondsAfterATotalLoss` and `TestBlockIsRejectedDespiteAConcealingEntryAfterATotalLoss`.
  `TestUploadsComeFirstAfterAllServersLostTheirBlocks` and `TestRefusedNodeSubscribesWhenItsRetryDelayEndsAfterATotalOutage` required the delays with prompt relays,
  which was this bug. Their relays are now slow, and their assertions are unchanged.

## What remains

Slow relays still get the old delays, because uploads, circuits and dials [do not fit](../recovery-open-limits.md) on a saturated machine. A distant relay or a jittery link looks slow too.
So nodes are then late for the next block, and two colluding relays that answer slowly can conceal a fraud from a node that dials them first.
