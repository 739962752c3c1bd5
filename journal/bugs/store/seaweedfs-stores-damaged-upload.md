# SeaweedFS stored damaged uploads, and does not sync

- Date: 2027-01-09

A model found both while it tested stores.

**Checksum: fixed.** SeaweedFS 4.18 ignores `x-amz-checksum-crc32c` and `x-amz-content-sha256`, so a root that was damaged in transit replaced the intact one, and its commit was acknowledged. It does verify `Content-MD5`, and keeps the
earlier object. Writes to a custom endpoint now carry both checksums. That costs an MD5 of each write on its event loop, about 8 ms for a chunk of 4 MiB; Amazon S3 gets only the CRC32C.
`RealStoreTest.uploadThatIsDamagedInTransitIsNotStored` shows it.

**Sync: no fix in a client.** Under `strace`, SeaweedFS made no sync call for 40 uploads, of which 20 had the filer's `fsync=true` parameter, and `weed server` has no such flag. A read returns the page cache, so no probe can tell
either. Only refusing the store remains, which would not save the data of those who use it. A power loss is a rollback, which [running servers detect](../recovery/undetected-rollback.md), but the acknowledged writes are lost.
`RollbackDetectionTest.messageSurvivesAPowerLossOfAStoreThatDoesNotSync` is marked as expected to fail.
