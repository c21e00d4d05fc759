# Failing disks halted the network while every node reported healthy

A tester failed the disks of half of the storage nodes. The reservation had become each block's first write, and without its quorum no block was dispersed,
so the shard write that reports a failing disk never ran. A failed reservation now reports it too, and the producer logs the nodes that it waits for.

**Test:** `TestFailedWriteOfAReservationMarksTheDiskAsFailing`.

A second tester made only `reservations-v1` unwritable. The probe did not cover that file, so the node's health alternated and no alert fired.
The probe now repeats the failed reservation, at no cost (`TestDiskStaysUnhealthyWhileOnlyReservationsFail`).
