# The producer exited at its start on a full disk

A tester suspected it from the code, and the test below reproduced it. With a pending block or an old disk, the start raised `last-height`, and a failed write ended the process.
While running, the same failure made the producer forget the height that it had learned.

The height now rises in memory first, and the write is repeated later. That is safe, because a block is bound to its height by its own file, and
a block file is deleted only after the write has succeeded. The fix has no cost.

Test: `TestProducerStartsAlthoughItCannotWriteTheLastHeight`.
