# Wallets deleted a late block seconds after "available"

- **Found by** the tester who recorded a history of the core. A block was pending for 50 s of the wallets' 60 s retention. 17 s after its verdict,
  74 of 80 wallets held no cell, so it could not be recovered.
- **Cause.** Retention started at the announcement of the uncertified header. The same mistake had been fixed on servers only.
- **Fix.** The certificate and the verdict each restart the block's retention. The record format is unchanged.
- **Cost.** A late block's record is kept longer by its delay.
- **Test.** `TestLateVerdictIsKeptForTheWholeRetention`, seen failing for a late certificate and for late samples.
