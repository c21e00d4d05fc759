# Without `s3:ListBucket`, a requested block could stay out of the archive

**Found by** reading each use of an S3 error. A block whose certificate is only in its commitment was served, but not archived, so it was lost after retention.

**Cause.** S3 then reports an absent object as forbidden. The gateway took that for an outage and left the copy to the follower, which finds only blocks whose certificate a server has.

**Fix.** The gateway writes the verified block after that error too. **Cost:** such a reply waits up to 2 s for the write.

The other uses are safe. A writing gateway exits on a bucket without a `progress` object, the sweep copies the block, and a legacy commitment that no server knows gets 503.

**Test.** `TestBlocksAreArchivedWithoutPermissionToList`.
