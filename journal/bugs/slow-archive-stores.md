# A slow upload never ended, and a hung directory blocked every read

**Found by** the rollup tester of the last round. The second was a lead from reading, which a package test confirmed.

**Cause.** The 5 s for an S3 response began when the last byte entered the socket buffer, which took longer than that to drain at 125 kB/s.
And a context does not interrupt a file system call, so a read of a hung directory kept its memory and never fell back to the network.

**Fix.** Only reads have the 5 s. After its last byte, an upload gets 10 s plus the time for up to 1 MiB at 32 KiB/s. A read of the archive is abandoned after 2 minutes,
and later reads skip the archive until it returns.

**Hung writes.** On a file system that reads but does not write, the write that follows a read from the network still blocked every reply with a new block. A tester also showed that
the longer upload timeout delayed each such reply while S3 did not answer uploads. The write now continues in the background after 2 s. Beyond 16 such writes or two largest blocks, the follower makes the copy (`TestStalledArchiveWriteDoesNotBlockReadsFromTheNetwork`).

**Tests,** both seen failing: `TestUploadMayDrainFromTheSocketBufferForLongerThanTheIdleTimeout`, `TestStalledArchiveDoesNotBlockReadsFromTheNetwork`.
