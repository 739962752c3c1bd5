# Orphaned chunks stay while their lease lasts

**Open.** A model suspected it by reading, and `LongLeaseCleanupTest` shows it. A server that dies during an upload, or in the 30 s before it deletes a replaced value, leaves chunks behind. The sweep deletes a chunk only once its token has ended,
so under a lease that is renewed for ever they stay. That costs space, and no data or answer. Releasing the lease and acquiring it again frees them.

While its token is valid, an unreferenced chunk looks like part of an upload that is still to be published. Deleting it is safe only after a commit that makes the key refuse that blob. None of these was built:

| Option | Verdict |
|---|---|
| Delete by age | A paused server can publish at any later time, and the state would then be lost |
| List the refused blobs in the lease | No entry can ever be dropped, so the row is unbounded |
| Put the time into the blob's nonce, and keep the highest refused nonce in the lease | Safe under any clocks. But the slowest legal upload takes almost 6 days, so it would free nothing sooner, and it changes the path of every large write |
