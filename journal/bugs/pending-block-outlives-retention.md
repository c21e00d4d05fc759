# The network accepted no block after an outage longer than the retention

**Found by** the storage tester and the history tester of the last round. After the outage every node was ready, but the producer's 15
pending blocks were never certified, and it admitted no further one.

**Cause.** Servers pruned the pending headers and kept a tombstone for each, so that they would not fetch them from each other forever.
The tombstones also refused the producer's retries, and would have refused a certificate.

**Fix.** A verified pending block [no longer expires](retention-before-receipt.md). A header that expired without its block loses its tombstone
when the producer sends it again, or when it arrives with a certificate. The signing record still allows one header per height.

**Cost.** During an outage, servers keep the pending blocks of up to 32 heights for as long as it lasts.

**Tests.** `TestBlockIsCertifiedAfterItsHeaderExpiredWithoutData` and `TestRetentionStartsAtALateCertificate/after_the_retention` in
`internal/node/storage` failed before the fix.
