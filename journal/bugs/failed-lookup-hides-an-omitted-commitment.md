# A failed lookup hid a commitment that the legacy list omits

- **Found by** a tester of 7069c03. Without `s3:ListBucket`, omitted and listed commitments got the same `Dasnet-Error`, so the manual's check passed an incomplete list.
- **Cause.** Only one of the errors of `confirmInvalidity` said "invalid under this network file".
- **Fix.** All of them do. No status changes, and there is no cost.
- **Test.** `TestOmittedLegacyCommitmentIsReportedWhenItsLookupFails`, seen failing.
