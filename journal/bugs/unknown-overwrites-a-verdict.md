# An "unknown" record overwrote a stored verdict

A tester found the first case with a read error at a node's start, and the second by reading the code.

| Case | Fix | Test |
|---|---|---|
| The node could not read a record, received its header again, and stored it as unknown before the samples arrived | Only a final verdict replaces an unreadable record | `TestUnknownBlockDoesNotOverwriteAnUnreadableRecord` |
| A paused node repeated a failed write after another node had stored a verdict under that key | After it has the lock again, it discards the failed writes that would remove a final or unreadable record | `TestRepeatedWriteKeepsTheVerdictOfAnotherNode` |

**Cost.** The cells of an undecided block are not stored while its record is unreadable. A resume reads one record per failed write.
