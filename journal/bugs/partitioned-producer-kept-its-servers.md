# A partitioned producer process kept its servers

A tester found that a second process that reached only three of six storage nodes kept them, so neither process had a quorum.
A process released its links only if servers refused it, and a failed dial is no refusal.

A process with links to neither a majority of the servers nor a witness quorum now fails the probe too.

**Cost:** while half of the servers are down, a second process can replace the first.

Review showed that a process that reached a majority but no quorum still kept its links. It now fails the probe too (subtest `MajorityWithoutAQuorum`), so a second
process can replace the first whenever no witness quorum is up. Refusing servers count as reached, or two well-connected processes would both yield forever.
That alone did not work, because the two processes took each link back and forth. The partitioned one therefore opens no link to a server for 20 s after its probe, even if the other has ended.
At first it opened none to any server, and a tester halted it with one relay that kept probing (`TestProbesOfOneServerDoNotKeepTheProducerFromOthers`).

**Test:** `TestPartitionedProducerProcessReleasesItsServers`. The first process of `TestSecondProducerProcessGetsNoLinkWhileTheFirstAnswers`
reached one server of twelve, which is this bug's state. It now reaches seven.

A tester then ran a second process for 1 s during an outage of the storage nodes. The first refused the servers that it had yielded for 20 s, although the quorum had returned.
It now dials them as soon as a new link ends its partition, at no cost (`TestProducerStopsYieldingOnceItReachesAWitnessQuorum`).
