# A torn copy of ledger.db crashed every start

- **Found by** the operator tester, who restored a sequential file copy of a running node. A cycle of branch pages ended each start with
  `out of memory`. In a probe of the package, 28 of 1,409 torn copies also lacked records without detection.
- **Cause:** nothing checked the tree when the file was opened, and no `recover` survives an unbounded allocation.
- **Fix:** the start-up check of pages and records, which had already landed for bit flips. The tester's script passes with it.
- **Limit:** pages have no checksums, so a copy whose pages all agree with each other is accepted.
- **Test:** `TestTornCopyIsDetectedOrEqualsACommittedState`, added afterwards.
