# A damaged archive object of a plausible size was kept

- **Found by** testing the [size check](truncated-archive-object-is-kept.md). Unless a client read the block within retention, it was lost.
- **Cause.** Nothing in the background read an object's content.
- **Fix.** A scrub verifies the certificate and the commitment of every retained block's object, at the start and every quarter of the retention. It starts at the oldest block
  and is faster than pruning, so it stores no position. It is separate from the sweep, which would otherwise need a day to reach a restored archive's absent objects.
  An S3 server may report damage like an outage, so an object also counts as damaged if two reads fail and `progress` is readable between them.
- **Not chosen.** A checksum needs a new format and the same read. An ETag is stored metadata, and a directory has none.
- **Cost.** Four reads per block, and each restart begins another scrub. One object at a time, at most four per `min_block_interval`. An object of 8 MiB took 37 to 44 ms of CPU
  and allocated 18 MB. With 8 MiB every 4 s that is, by calculation, 8.4 MB/s, 725 GB a day and 4% of a core.
- **Limit.** Damage after a block's last scrub needs a backup, like damage after retention. Any finite schedule has a last read.
- **Tests**, seen failing: `TestSweepReplacesADamagedObjectOfAPlausibleSize` and those of scrub_test.go. `TestDamagedObjectIsReplacedBeforeRetentionEnds` has real processes, a directory and MinIO.
