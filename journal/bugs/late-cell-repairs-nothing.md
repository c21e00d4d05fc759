# A cell that was released after 2 minutes did not repair its block

**Found by** the tester of the core, with a scenario that withholds the minimal pattern and releases one cell after 130 s.

**Symptom.** No certificate, and 0 of 20 nodes reported "available", against the promise that a withheld block becomes available once enough cells are released.

**Cause.** Servers discarded the cells of every undecodable block 2 minutes after its last data.

**Fix.** Servers keep the newest idle decoders, up to 128 MiB, until the block leaves the retention. These are the first to be evicted for another block,
so they cannot delay a rejection, and they do not keep a relay from storing full rows.

**Cost.** A producer can keep 128 MiB of each server's 256 MiB of decoder memory in use with one set of withheld blocks. It could do so before by sending a cell every 2 minutes.

**Limit.** The cells are only in memory. After a restart of the servers, or beyond the limit, the producer must send the earlier cells again.

**Tests.** `TestCellThatIsReleasedAfterTenMinutesRepairsItsBlock` and `TestIdleDecodersAreBoundedAndEvictedFirst` fail without the fix.
