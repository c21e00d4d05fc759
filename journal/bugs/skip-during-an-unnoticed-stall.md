# A skip during an unnoticed stall covered only the known heights

- **Found by** the author of the earlier fixes of `SkipBacklog`, by reading the code.
- **Symptom.** If the stalled connection resumed, the node downloaded the blocks that it had missed before the skip.
- **Cause.** Any data from the entry confirmed the skip, however late.
- **Fix.** A skip polls the entry. If the entry has then ignored a request for 400 ms, a new subscription repeats the skip.
- **Cost.** A poll per skip, and new circuits if its answer is late. A stall that the node has not noticed, and that ends within 400 ms of the skip, is still missed.
- **Test.** `TestBacklogIsSkippedDuringAnUnnoticedStall`, seen failing.
