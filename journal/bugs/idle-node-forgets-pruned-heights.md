# An idle on-demand node forgets pruned heights

A tester repeated a `POST` for a pruned height every 30 s, and always got "not connected". The node clears its evidence of retention with its last connection,
20 s after a request, and the next reply precedes the reconnection.

Fix: the node remembers the latest 256 requests that ended as pruned for 5 minutes, and gives that reason while at most half of its connections are open.
Only the reason uses this: a repeated request and a wait still ask the relays. Cost: a block that is renewed within those 5 minutes reads "unknown, pruned"
until the node has reconnected. A client that polls less often than every 5 minutes still reads "not connected".

The 5 minutes were later removed. Every request replaces the remembered result once the node has reconnected, so the timer only kept infrequent clients from ever reading "pruned".

Tests: `TestOnDemandNodeReportsAPrunedHeightToInfrequentRequests`, `TestPrunedDemandDoesNotPreventSampling`, `TestPrunedHeightIsReportedUntilARequestFindsItRetained`.
