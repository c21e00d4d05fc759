# Faults that left the archive without a block, or the gateway without its archive

**Found by** the tester of the rollup interfaces, by reading. Each was then reproduced by its test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An object with a read error was never replaced, and was lost after retention. So was one whose repair failed once | Only absent and invalid objects were rewritten, and only once | An I/O error counts as corruption. After any other error or a failed repair, the height joins those that are retried until they are pruned | `TestObjectWithAReadErrorIsReplaced` |
| An unreadable `progress` prevented every start | The same | It is rewritten, and the retained blocks are copied again | `TestUnreadableProgressIsReplacedAtTheStart` |
| A connection reset inside `progress` ended a starting gateway | Errors of an S3 body were not marked as transient | They are, so the start retries | `TestInterruptedTransferIsUnavailable` |
| A stalled S3 transfer held the decoding memory, and so other reads, for 2 minutes | Only the response headers had a short timeout | A transfer ends after 10 s without a byte, in both directions | The same |
| With over a third of the storage nodes down, an unused height stopped the archive while later blocks aged | The follower waited for a quorum to deny that height | After 30 s it becomes a retried height, if a certified one is at most 32 above | `TestHeightThatNoQuorumDeniesDoesNotStallTheArchive` |
| A crash left temporary files of up to 32 MiB forever | Nothing removed them, since gateways may share a directory | Each start removes those that no running write can own | `TestTemporaryFilesOfACrashAreRemoved` |

The stall after a [lowered `max_block_size`](lowered-max-block-size.md) has its own entry.

**Cost.** One listing of a directory archive per start. Blocks that are read during an outage of the store are written again afterwards.
A server that sends a byte every few seconds can still hold the memory for 2 minutes.
