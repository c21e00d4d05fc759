# Forged certificates made a relay ignore valid ones

- **Found by** the developer of [offers with certificates](offers-without-certificates.md), from reading.
- **Symptom.** Above 32 forgeries per second, a relay took only the header of an offer. If the producer had filled that height, the lost block stayed out, and a wallet offers it only once.
- **Cause.** All connections shared one token bucket, and an offer without a token was dropped.
- **Fix.** Such a certificate waits in a queue of its connection. The queues are served in order, and a forgery closes its connection, so a forger cannot overtake a waiting wallet.
- **Cost.** Up to 64 failed verifications per second instead of 32. During a flood, a goroutine and up to 32 offers per offering connection.
  Every 32 connections of forgers delay a certificate by 1 s. No format changed.
- **Test.** `TestCertificateIsVerifiedDuringAFloodOfForgedOnes`.
