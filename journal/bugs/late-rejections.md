# Light nodes that reject late or never

**Found by** reading the documented exceptions to P3.

## Fixed: a NAT with a short idle timeout

**Symptom.** Behind a NAT that drops connections after 30 idle seconds, a node lost its standbys again after every dial. An entry could conceal a fraud proof from it at most times.

**Cause.** The keepalive interval was a constant 52 s.

**Fix.** When more than half of the standbys end with an unanswered request while the entry answers, the node halves the interval, at most twice.
It returns to 52 s after a restart or a suspension. A shorter constant would have doubled every node's idle traffic, and only moved the threshold.

**Cost.** Up to four times the keepalives for such a node. A partition that hides most of a node's standbys but not its entry has the same effect.

**Test.** `TestNodeAdaptsItsKeepalivesToAShortNATTimeout` (sampler) fails without the fix.

## Open

| Case | Why | Test that is expected to fail |
|---|---|---|
| Before the node has detected the NAT's timeout | A silent drop shows only when a keepalive goes unanswered | `TestKnownIssueConcealedFraudBeforeTheNodeHasDetectedItsNATTimeout` |
| A node that every relay refuses as full | It holds [at most one connection](refused-nodes-learned-of-no-fraud.md), because the relays' connection limits are what protects the admitted nodes' standbys. It reports nothing as available | `TestKnownIssueRefusedNodeLearnsOfNoFraud` |
| A concealing entry and round trips of seconds | The node waits, and then measures, before it downloads from a standby. Without that it took up to 12 copies, which [overloaded the relays](../fraud-proofs-once.md) | `TestKnownIssueConcealedFraudOnASlowNetworkIsRejectedLate` |
| A hidden root over 1 MiB without a rejection quorum | No proof shorter than the block exists under this commitment | `TestKnownIssueHiddenRootIsNotRejectedWithoutAStorageQuorum` |
| A 1.1 MB proof without a rejection quorum | 780 copies take a relay 7 s at 1 Gbit/s, and a producer may send one such block every 2 s | `TestKnownIssueLargeProofsWithoutACertificateExceedTheRelaysBandwidth` |

Two further rules were considered, and neither was built:

- **Short keepalives until an idle connection has survived 52 s.** The idle one may be the node's only honest standby, and a colluding one can keep its own NAT mapping alive.
- **Requesting the whole proof in time for a round trip of 4 s.** At that moment no standby has answered, so the node would have to ask all of them. An overload of honest relays looks the same, and would get up to 12 copies per node.

## Attempts against concealing entries that were not kept

| Case | Attempt | Result |
|---|---|---|
| Undetected NAT timeout | Poll a quarter of the connections every 13 s for the first 156 s | The expected failure passed. But four tests that bound the polls in stalls, bursts and the steady state failed, the polled standbys may all collude, and a later change of network is not covered |
| Round trips of seconds | Request the whole proof without measuring if no download has begun for 4 s | Still late, and a stall of honest relays cost 2.02 copies per node, against a limit of 1.2 |
| Two colluders after a total loss | Dial a standby every 8 s, not only the first | The expected failure passed, but only for its timing: a fraud in the first 6 s would still wait for the third connection, at 16 s. The dials would also compete with the uploads on which P1 depends |
