# Certified offers kept other blocks out of recovery

- **Found by** a tester of [offers with certificates](offers-without-certificates.md), from reading. That change caused both faults.
- **Symptoms.** A block offered without a certificate was not recovered after 256 certified offers. Above 2,048 unrecoverable certified offers, which anybody can replay,
  the queue evicted the older ones every second, and every block without a certificate.
- **Causes.** The 256 offers evicted the block's download, and only a job without a certificate started the scan of the ledger. The table of certified offers is twice as large as the queue was.
- **Fix.** A certified offer's job starts the scan too, and each certified offer raises the queue's limit by one.
- **Cost.** The queue holds up to 6,144 jobs instead of 2,048.
- **Tests.** `TestOfferIsRecoveredAfterCertifiedOffersHaveEvictedItsDownload` and `TestCertifiedOffersDoNotCountTowardsTheQueueLimit`.
