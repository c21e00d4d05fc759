# A surviving reservation could halt an erased network

Found by review. The producer continues above the greatest reservation of any server. If all headers were pruned or erased and one server still had
a reservation above height 32, the others refused every header of the producer, because servers without a head accepted only the first 32 heights from it.
A tester reached the same halt with a producer that had learned its height from the servers, but had no receipt of its own, when they all lost their disks.

They now also accept the heights that are reserved on them. That gives a malicious producer nothing: in that state anyone can already offer a header of any height.

A tester restored one of the erased servers from an old backup. The others date that head from when they fetch it, so their limit reaches the producer's
height only hours later. A reservation must not lift the limit there, or a malicious producer could use any height.
The producer now stores and sends a joint certificate, which has no height limit (`TestJointCertificateOfTheProducerAdvancesAnOldHead`).
That costs one lookup and one small file per 8 heights, in the background.

**Open.** The halt remains if the producer has no joint certificate within 32 heights of its latest one, as after an outage of over half of the relays
(`TestServersWithAnOldHeadAcceptTheProducersNextHeight`). Only the producer and the storage nodes then vouch for the height, and the limit exists to distrust them.

**Test:** `TestServersWithoutAHeadAcceptTheHeightThatTheProducerReserved`.
