# A receipt expired before it was sent

The history tester found it. While too few relays were up for a quarter of the retention, a 503 promised that a retry joins its height, and the retry added the block again.

A receipt aged from its certificate. Retries and restarts now renew an unsent one, and the quarter starts again when it is first sent. No format changed.
After an outage longer than the retention, a retry still gets a new height.

**Tests:** `TestRetryRenewsAnUnsentReceipt`, `TestRestartRenewsAnUnsentReceipt`.
