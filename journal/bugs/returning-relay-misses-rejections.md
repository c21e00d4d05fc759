# A returning relay learned only one burst of unlisted rejections

**Found** by a tester with real processes: five relays were down while 22 headers of one height were rejected. Wallets that joined 20 s after their return rejected only 13.
**Cause.** A relay announced its unlisted rejections once per link. The receiver's rate limits refused most, and left them to anti-entropy, which never lists them.
**Fix.** The announcements repeat while the link lasts, at intervals that double from 2 s to 1 min. They end once none of the last 64 broadcasts is unlisted.
**Cost.** Only after such an attack: up to 64 hashes or rejection certificates per minute on each newer link, and repeated downloads of refused proofs. No format changes.
**Test.** `TestReturningRelayLearnsMoreRejectionsThanOneBurst` fails without the fix.
**Second fix.** The buckets of a restarted relay held one burst, however long it had been down. For 30 s it now also has the tokens of the time since its newest record,
for up to 32 proofs, so the sustained rate stays the network file's. An empty ledger gets all 32, but a new disk none: that raised the burst of a whole new network. A lying server can use them up, which restores the earlier delay.
`TestRestartedRelayLearnsTheRejectionsOfItsDowntimeAtOnce` fails without it. The two other tests now miss 32 more proofs.
**Open.** Further proofs, and those that a relay missed without a restart, still pass the rate limit for blocks (`TestKnownIssueReturningRelayLearnsRejectionsOnlyAtTheRateLimit`).
An exemption on a peer's word would let one relay and the producer make every wallet download proofs without limit.
