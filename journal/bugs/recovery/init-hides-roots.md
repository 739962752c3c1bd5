# `init` gave a prefix with roots another layout

- Date: 2027-01-09

**Found by** a tester, a model, on real processes. A `packed` bucket lost its `format` object, and a plain `wayline init` created one for `objects`. The checkpoint read as absent, and a held key was granted again.

**Cause.** `init` checked only that `format` was absent.

**Fix.** It first lists the shards and the keys' roots, and refuses if the requested layout cannot have one of them. It cannot refuse every root, because the recovery of an emptied endpoint runs `init`.

**Cost.** One read and 48 listings for a new bucket.

**Limit of the guard.** The loss of an object is outside the store's assumptions. A root does not record its bucket's shard count, so an explicit `--shards` that is too high passes, as does any layout if listings fail.

**The default count.** A later tester, a model, lost the `format` of a bucket with 8 shards and ran `init --layout packed`. The default of 64 passed, and 6 of 40 checkpoints were readable. A listed shard now requires an explicit `--shards`.
An `objects` bucket that had only queues also passed as `packed`, so partitions are listed too.
Refusing every partition was a regression, which the next tester found: a `packed` bucket keeps those from format 1, so no `init` accepted it. They are now refused only without `--shards`.

**Test.** `InitTest.formatThatWouldHideRootsIsNotCreated` and `packedFormatThatWouldHidePartitionsIsNotCreated` failed before.
