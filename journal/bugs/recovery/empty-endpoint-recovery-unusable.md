# `recover` put roots in service that could never load

- Date: 2027-01-09

A model found it as a tester. One of two endpoints lost its disk, and every documented recovery step exited 0. Then 81 of 100 new keys could not be acquired, and queues answered 503 for ever.
A data object's endpoint follows its random nonce, so surviving roots referenced objects of the empty endpoint. A server takes a 404 for a stale read, and `recover` checked no references.

With several endpoints, `recover` now fences the servers and runs `ReferenceCheck` before it raises the generation. A missing object is replaced with a placeholder by a create, which proves the loss, and makes a value or message
read as `DATA_CORRUPTED`. If roots have lost segments or request records, the command names them and exits 1. Once the operator has deleted them, it succeeds and the bucket serves.

I did not let it reset those roots itself. A shard that lacks one segment still has most of its keys, and the endpoint may only have an unmounted disk. The tester's script expects the first `recover` to succeed, and so still fails;
with the deletions added, its hundred keys are acquired.

With several endpoints, `recover` needs listings, and reads the bucket as a backup does. A model found that lagging listings hid roots from it, so it now waits until each prefix lists a new marker.
It does not find a root that a current listing omits. With one endpoint it [at first checked nothing](recover-misses-lost-objects.md).

`LostEndpointTest` has the lost segments, a lost value and an intact bucket.
