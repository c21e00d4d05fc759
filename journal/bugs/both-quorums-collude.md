# Wrong verdicts when both quorums collude

**Found by** the devnet's attacks ([results](../attacks-on-eight-circuits.md)). Two thirds of the storage nodes and half of the relays must collude with the producer.
**Not fixed.** This entry shows why no rule in the light node can fix it. Each argument gives two runs in which the node receives the same messages, and the promises require different verdicts.

## A withheld or mis-encoded block is "available"

Let H be a set of half of the relays, with a storage quorum.

- Run 1: H is honest and the block is valid and published. A partition separates the other relays from H, so they know nothing of the block. The node routes around them, and must reach "available", or any half of the relays could stop it.
- Run 2: H colludes, and the block exists only within H. H answers one node's 32 samples. It drops every circuit with a relay outside H, which it can do whenever the node's entry is in H, and tells the
  other relays nothing. The node's retries end on paths within H, where entry, middle and exit together know whose cells are asked for.

The node receives the same messages in both runs, so it reports "available" in run 2, where 32 cells are disclosed. If the block is mis-encoded, those cells have valid Merkle paths too, and no honest server has the cells for a proof.

| Option | Why it is no fix |
|---|---|
| A larger relay quorum q of n | The same attack needs q colluders, and n - q + 1 crashed relays stop every verdict. It moves the threshold |
| No retries, so that paths stay random | A third of faulty relays would fail 70% of the paths, and so nearly every verdict. Even then, answering the first circuits deceived 5% of the joining nodes |
| More samples | The coalition answers all samples of a node that it has identified. Only a node that downloads a quarter of the square is safe |
| A veto by one standby | One colluding standby could then stop any node, and most nodes have one |

## A valid block is "rejected"

- Run 1: the producer hides a wrong root of an 8 MiB block. The shortest proof is the block itself, and the node gets an honest rejection certificate. P3 requires "rejected".
- Run 2: the block is valid, and the coalition signs a rejection certificate and withholds the joint certificate and the samples.

The messages are identical. Letting later samples overturn the rejection would not help: the coalition need never sign the joint certificate, and without it the node has no verdict to return to.
A wallet can already choose the other side of this conflict, by treating `evidence = "rejection_certificate"` as "unknown".

One case is distinguishable, and is fixed: a node that already has the block's joint certificate now ignores a rejection certificate, as relays do, and lets its samples decide.
Before, the coalition could reject a valid block at any time until the last sample. `TestRejectionCertificateDoesNotInterruptTheSamplingOfACertifiedBlock` fails without that rule.

Two more rules were considered. Waiting for a joint certificate before rejecting only makes the coalition withhold it for longer, and P3 bounds the wait.
Letting it overturn "rejected" would pass the test below, but would let the same coalition turn a correct "rejected" into a wrong "available", and verdicts would not be final.

## A huge height

A coalition that can certify any height can also stop certifying, so a node that ignored the height would gain no verdict from it. A limit on certified heights would in turn lock out a node whose clock or stored head is wrong.

## What would fix a part

A polynomial commitment makes every sample prove the encoding, which removes the mis-encoded "available" and the rejection certificate. It [costs the producer over 1,000 times the CPU time](../../docs/commitments.md), is another format, and leaves
the withheld "available" as it is.

**Tests** that are expected to fail (sampler): `TestKnownIssueBothQuorumsMakeAMisencodedBlockAvailable` and `TestKnownIssueBothQuorumsRejectAValidBlock`.
`TestColludingMajorityDeceivesOneVictim` runs the withholding attack with real processes.
