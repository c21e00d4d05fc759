# A flipped bit hid ledger records

**Found by** the storage tester of the last round as a lead from reading, and confirmed by a test that flips bits in a file: a flip in
a leaf page's first element changed the ledger's answers without any error.

**Cause.** Only values have checksums. Keys, the two indexes and bbolt's page headers, elements and freelist have none. bbolt also trusts page
IDs and counts, so a flip can cause an unbounded recursion or allocation, which no `recover` survives, at every start.

**Fix.** Before bbolt opens the file, the ledger walks its pages with bounds checks. It then verifies every record against its key and both indexes.
A file that fails is replaced and fetched from peers. bbolt's own `Check` needs the file open, and runs in a goroutine in which a fault is fatal.

**Cost.** A start reads the whole file. Seven days of 4 s blocks made 336 MB and took 23 s on 8 cores at a load average of 120; no idle machine was measured.

**Limit.** A flip in a key or an index of a file that is open is found only at the next start. Until then that server counts as an old disk.

**Test.** `TestBitFlipChangesNoAnswerUnlessTheDatabaseIsReplaced` in `internal/store/ledger` failed before the fix.
