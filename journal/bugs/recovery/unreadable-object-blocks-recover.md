# One unreadable object blocked `recover`

- Date: 2027-01-09

A model found it as a tester of [the check on a single endpoint](recover-misses-lost-objects.md), before any release had it. The store answered 500 to each read of one chunk. `recover` stored its alarm and exited with 1, so no server could start.

The check tolerated only failed listings. The first fix let any request that keeps failing end the check on a single endpoint. That left the other roots unchecked, and still blocked a recovery with several endpoints.

The check now skips such an object, prints its name and continues. Each costs up to 2 minutes of retries, so more than about 16 count as an outage, which ends the check as before.

`ReferenceCheckTest` shows both cases.
