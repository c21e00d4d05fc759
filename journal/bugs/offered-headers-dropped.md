# Most of many lost blocks never entered recovery

The tester of sampling found it. After every server lost 150 available blocks, 43 to 47 were never recovered.

Offered headers shared the buckets of new headers, which admit 128 at once. A light node offered 32 headers, once, and learned of no refusal.
Four more limits stood behind that one.

| Limit | Fix |
|---|---|
| 32 offers per connection | The node queues all of its headers and offers 32 every 10 s |
| Buckets of 64 headers | Offers have a bucket that holds an hour of blocks |
| 256 downloads, whose failure starts a recovery | While offered blocks are missing, storage nodes scan the ledger for others |
| Rebuilt blocks were charged like new ones, so an hour of them took an hour | A block in recovery is exempt, for an hour's worth in each run of a server |
| Recovery goes newest first while light nodes prune oldest first | A call for an available block postpones pruning, by at most the node's retention |

Cost: a malicious producer can store an hour of extra headers, and once in each run of the servers it can pass an hour of blocks through the slots
of recovery instead of the rate limits. A light node can hold two hours of cells. No format changed.

Offers with joint certificates would need no such allowance. Light nodes do not store certificates, and a record has no room for one beside 7 cells.
For the same reason a malicious producer can still occupy a height with four other offers after a loss of every ledger.

Tests: `TestMoreLostBlocksThanAnyLimitAdmitsAreRecovered` (with `-lost-block-count 900`: 49 s of simulated time) and
`TestRecoveryOfNewerBlocksPostponesPruningByAtMostTheRetention`.
