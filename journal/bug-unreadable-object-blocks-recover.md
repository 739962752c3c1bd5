# One unreadable object blocked `recover`

A model found it as a tester of [the check on a single endpoint](bug-recover-misses-lost-objects.md), before any release had it. The store answered 500 to each read of one chunk. `recover` stored its alarm and exited with 1, so no server could start.

The check tolerated only failed listings. On a single endpoint, any request that keeps failing now ends the check with a message, and the recovery continues.

`ReferenceCheckTest` failed before.
