# After a restore, the producer reused heights that light nodes had offered

A tester found it while checking the recovery fixes. Every server and the producer were restored from a backup with head 3. Light nodes offered heights 4 to 31,
and the producer then gave a second receipt for height 20.

Servers hid offered headers more than 16 above their head, so that a huge one could not stop the producer. Their limit for its blocks was higher, but it fell back to 32 above the head
as soon as the head advanced by one, for example through a peer with a slightly newer backup. So it was not safe to report up to that limit.

A server now keeps the height limit that its disk had at the start for the whole run, and reports offers below it. The lost blocks predate that start, and the rate limit bounds their heights.
It stops reporting them once its head has advanced by more than 32, because a server that was down alone has a limit that the others do not share.

Cost: a server that starts after a long time without blocks accepts higher headers for that run. If the other servers have no such limit, because their disks are empty, the producer may continue at a height
that they refuse until recovery or time raises their limit. A holder of the producer's key can cause the same wait with an offer, if one server of an idle network has just restarted. No format changed.

Open: servers with erased disks know no age, so after their first certificate they cannot tell a lost height from a malicious one
(`TestProducerContinuesAboveHeadersOfferedAfterItHasRestartedFromHeightOne`). Certificates in the light store would tell them apart.

Tests: `TestProducerContinuesAboveHeadersOfferedAfterARestore`, `TestLostBlockIsCertifiedAfterTheHeadOfABackupHasAdvanced` and `TestServerThatMissedManyBlocksReportsNoDistantOffer`.
