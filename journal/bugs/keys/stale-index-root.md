# One stale read of an index root blocked listings for 12 minutes

- Date: 2027-01-09

A model that tested release 0.3.0 killed a server of an `objects` cluster while reads lagged by 15 s. Key listings then failed with "The store did not return the object" until the root was evicted.

An expiry pass had loaded an old version of an index root, whose segments were deleted. Only a commit reveals that a version is stale, and a listing failed on its read before it
reached its commit. The pass failed in the same way, so the root's keys did not expire either. A stale version whose segments still existed hid the newer names from the pass.

Now any failed read of a paged row or a payload makes its root commit, at most once a second, and a lost commit loads the root again. That covers every kind of root, also a key's
history. A pass also commits a root that is not confirmed. Adding the index roots to `RootScanner` was the alternative, but it would have left the other roots and up to a minute of failures.

The cost is a write a second for a root whose damaged object is being read. `StaleIndexRootTest` shows both effects.
