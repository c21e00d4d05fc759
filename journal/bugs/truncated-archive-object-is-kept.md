# A sweep took a truncated object for an archived block

- **Found by** a tester of backups. After a restore that ended inside a file, that block was lost silently once the network pruned it.
- **Cause.** The sweep checked only that the object exists.
- **Fix.** It compares the object's size with the one that the header and certificate imply.
- **Cost.** A read of the preamble per sweep for an object whose certificate has another length than the listed one. Damage that leaves a plausible size
  needs a [scrub](damaged-archive-object-is-kept.md).
- **Test.** `TestTruncatedObjectsOfARestoredArchiveAreReplaced`, seen failing.
