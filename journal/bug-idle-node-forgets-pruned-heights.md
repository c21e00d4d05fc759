# An idle on-demand node forgets pruned heights (open)

A tester repeated a `POST` for a pruned height every 30 s, and always got "not connected". The node clears its evidence of retention with its last connection,
20 s after a request, and the next reply precedes the reconnection. No fix was attempted: a remembered answer could call a renewed block pruned.
The handler could instead wait briefly for the connections. Test, expected to fail: `TestOnDemandNodeReportsAPrunedHeightToInfrequentRequests`.
