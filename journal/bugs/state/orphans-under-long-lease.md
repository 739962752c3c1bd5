# Orphaned chunks stayed while their lease lasted

- Date: 2027-01-09

**Partly fixed.** A model suspected it by reading, and `LongLeaseCleanupTest` showed it. A server that dies during an upload, or in the 30 s before it deletes a replaced value, leaves chunks behind. The sweep deleted a chunk only once its token had ended,
so under a lease that is renewed for ever they accumulated. That costs space, and no data or answer.

**Cause.** While its token is valid, an unreferenced chunk looks like part of an upload that is still to be published. Deleting it is safe only after a commit that makes the key refuse that blob.

**Fix.** A lease already refuses each `sequence` up to the highest that it has accepted. From feature level 3, a chunk's name has its write's sequence, and the sweep deletes an unreferenced chunk whose sequence the lease refuses.
That deletion waits 30 s for readers, like that of any replaced value. No write is refused that was accepted before. It costs a few bytes in each name and pointer.
On real processes, a crash after five writes of 5 MiB left 10 chunks with release 0.3.0, and leaves the last value's 2 now.

**Tests.** `blobWhoseDeletionWasLostIsCollectedUnderItsLease` and `interruptedUploadIsCollectedAfterItsRetry` fail without it. Two more tests keep a slow upload and a staged value through sweeps.

## What remains

These chunks stay until their token ends: those of an interrupted write that is neither retried nor followed by another, of a staged value, and of a write without `sequence`.
A token that has not been issued ends only after the key reaches it; such chunks need both a client that invents a token and a crash within 30 s of its upload.
`interruptedUploadWithoutARetryIsCollectedUnderItsLease` is the expected failure.

In the first case, the bucket is the same as when the upload's server is only paused, and the key would still accept the write. So a deletion needs a new refusal, which also hits slow uploads.

| Option | Verdict |
|---|---|
| Delete by age | Built: `uploadThatOutlastsSweepsIsPublishedIntact` lost the chunk of an upload that was still open |
| List the refused blobs in the lease | Reasoned only. No entry can ever be dropped, so the row is unbounded |
| Put the time into the blob's nonce, and keep the highest refused nonce in the lease | Reasoned only. It is safe under any clocks, but the slowest legal upload takes almost 6 days, so it would free nothing sooner |
| Raise the key's token above that of a chunk | Reasoned only. One write with a huge token would exhaust the key's tokens |
