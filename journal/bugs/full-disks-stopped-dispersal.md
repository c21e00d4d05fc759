# Full disks on the relays and a third of the storage nodes stopped every verdict

The scenario `full-disk` failed on an idle machine: block 2 took 18 s. The end-to-end test runs it without a latency limit.
Since 9aaf405 a reservation needs a witness quorum, and those disks left only two thirds of the storage nodes able to write one.

**Fix.** A server that cannot write a reservation lists it from memory, and counts for the witness quorum. Two thirds of the storage nodes must still have it on disk,
which alone excludes a second header. The records of a receipt must still all be on disk.

**Cost.** Such a server forgets the reservation when it restarts, like one with an old disk. That is the subtest `FullDisksAndOldDisks` of the expected failure `TestCertifiedHeightIsNotSignedAgain`.

**Tests:** `TestBlockIsDispersedWhileOnlyAStorageQuorumCanWrite`, `TestBlockIsNotDispersedUnlessAStorageQuorumCanWrite`.
