# A storage node dropped blocks after 30 s at the default rate limit

**Found by** comparing the documents in the last round. `docs/security.md` says that one honest signer suffices for a block's first 60 s. A storage
node shortened that to 30 s above 176 MiB, and the default rate limits admit 288 MiB in a minute. In a test it kept 19 of 36 such blocks.

**Fix.** The shorter lifetime is removed. Like a relay, a storage node keeps every block for 60 s, within 512 MiB.

**Cost.** Memory, only above 152 MiB of blocks per minute: up to 136 MiB more at the default limits, computed and not measured. The reference load has 120 MiB per minute.

**Limit.** A network whose rate limits admit over 512 MiB per minute still evicts blocks sooner, uncertified ones first.

**Test.** `TestServerKeepsEveryBlockForAMinuteAtTheDefaultRateLimit` in `internal/server/dispersal` failed before the fix. It replaces
`TestBurstDisplacesOnlyOldBlocksOfAStorageNode`, which asserted the shorter lifetime.
