# A shard file that could not be opened was never repaired

**Found by** the storage tester of the last round as a lead from reading, and confirmed by a test.

**Cause.** Only a failed `read` counted as unreadable. After a failed `open`, such as EIO or EACCES, the repairer left the file to the scrubber,
which only logged it.

**Fix.** A failed `open` counts as unreadable too, unless the process lacks descriptors or memory. The scrubber replaces the file once peers have
supplied every custody shard. It has no cost.

**Test.** `TestShardFileThatCannotBeOpenedIsReplacedFromPeers` in `internal/node/storage` failed before the fix.
