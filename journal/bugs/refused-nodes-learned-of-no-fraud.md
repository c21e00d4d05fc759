# A node that full relays refused learned of no fraud in time (partly fixed)

- **Found by** reading the documented exceptions to P3.
- **Symptom.** It rejected a mis-encoded block only with the greeting of its next attempt, up to 30 s later.
- **Cause.** It held no connection, because a relay could not tell it from the standby of an admitted node, and any number of refused nodes would have filled the connection limit.
- **Fix.** The node identifies itself, and keeps its last connection between attempts if the relay permits it. The relay permits that only with spare connections, and closes a waiting one when another needs the slot.
  The node makes no additional dial, and a permit cannot keep it at one relay.
- **Cost.** A full relay serves fraud proofs to up to twice as many nodes. The new message is sent only on request, so mixed releases behave as before.
- **Tests.** `TestRefusedNodeRejectsMisencodedBlocks` and `TestWaitingClientsAreLimitedAndYieldToOtherConnections` fail without the fix. `TestWaitPermitsNeitherAddDialsNorEndTheSearch` guards the schedule.
- **Still open.** The one relay may collude, and above twice the relays' capacity some nodes get no permit. Relays with bounded resources cannot inform an unbounded number of nodes (`TestKnownIssueRefusedNodeLearnsOfNoFraud`).
