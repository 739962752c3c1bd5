# A traced simulation failed at a fenced witness

- Date: 2027-01-09

A model found it when `DeterminismTest` failed. Seed 3 passed, but ended with "it has no Wayline header" under `--trace`. Servers were not affected.

**Cause.** The trace decodes each stored object, and `UnindexedWriterFence` stores an unreadable one on purpose.

**Fix.** `TraceFormat` prints the decoding error instead of the content.

**Test.** `DeterminismTest`.
