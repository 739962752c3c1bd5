# One compressed upload could exhaust the heap

- Date: 2027-01-09

A model, as tester, sent 1 GiB of zeros in one gzip `PutState` to a server with a heap of 768 MiB and a store latency of 60 ms. It ended with `OutOfMemoryError`.

**Cause.** Flow control counts compressed bytes, so its window of 2 MiB admits 2 GiB. `UploadRpc` queued all of it, and its reservation stopped growing at two thirds of the pool, a rule meant for one large message.

**Fix.** An upload whose queue exceeds that part by more than one message gets `OVERLOADED`, with the advice to send it uncompressed. So a value that compresses over 30 to 1, and is larger than a twelfth
of the heap, can be refused. The libraries do not compress.

Keeping the bytes compressed until the store is ready was rejected. The last byte of such an upload arrives at once, and a write has 10 s from then, so most of these uploads would fail anyway.

**Test.** `MemoryTest.inflatedUploadThatOutrunsTheStoreIsRefused`, which got no refusal before the fix.
