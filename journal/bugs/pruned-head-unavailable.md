# A pruned head became "currently unavailable" after a disk replacement

- **Found by** a tester's lead. On real processes, `dasnet get` first said that the retention had ended, and after the replacement told the caller to retry.
- **Cause.** The producer sends its latest certificate to each empty disk, and one server with a certified header ends a lookup.
- **Fix.** Lookups by height and by hash omit a certificate without shard roots at or below the pruned height. Lists without an upper bound keep it, because a starting producer reads the head there.
- **Cost.** None.
- **Test.** `TestPrunedHeadStaysPrunedForReadersAfterADiskReplacement`, seen failing.
