# A partitioned producer process kept its servers

A tester found that a second process that reached only three of six storage nodes kept them, so neither process had a quorum.
A process released its links only if servers refused it, and a failed dial is no refusal.

A process with links to neither a majority of the servers nor a witness quorum now fails the probe too.

**Cost:** while half of the servers are down, a second process can replace the first. A partitioned process that reaches a majority but no quorum still keeps its links.

**Test:** `TestPartitionedProducerProcessReleasesItsServers`. The first process of `TestSecondProducerProcessGetsNoLinkWhileTheFirstAnswers`
reached one server of twelve, which is this bug's state. It now reaches seven.
