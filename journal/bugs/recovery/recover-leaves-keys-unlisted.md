# Listings omitted keys that had survived the loss of an endpoint

- Date: 2027-01-09

A model found it as a tester. One of two endpoints of an `objects` bucket was emptied, and `recover` ran. 56 of 100 checkpoints were readable, but listings omitted 15 of those keys without `incomplete`.

**Cause.** A key's name is in an index root, which can be on another endpoint than the key's root. `format` still said that the index was complete.

**Fix.** With several endpoints, `recover` clears `has_complete_key_index` and the scan progress of each index root (`KeyIndexReset`). Servers then run the scan that follows an upgrade. Nothing new is stored, and a repeated `recover` does the same.

**Rejected.** `recover` could add the names itself, but it would hold them all in memory and store them inline in eight roots.

**Cost.** After each such recovery, listings have `incomplete` for at least a minute, and for as long as a key's root is damaged. Later backups wait for current listings, as in an upgraded bucket.
A single endpoint must be recoverable without listings, so it gets no scan: if one of its index roots alone goes back, listings still omit those keys.

**Test.** `KeyIndexResetTest` fails without the reset of `format`, and in its second loss without the reset of the progress.
`testing/known-issues/cases/index_rollback_leaves_keys_unlisted.py` is expected to fail: on a single endpoint, a real server omitted 100 of 120 readable keys without `incomplete`.

**Attempt for a single endpoint, undone.** `recover` also ran `KeyIndexReset` whenever its check for lost objects had completed, which shows that listings work. That case then passed on a real server:
the first listing had 20 keys and `incomplete`, and after 61 s all 120. Without the rollback, listings also had `incomplete` for 61 s, so every recovery would pay that.
By reading, one damaged key root would keep them incomplete indefinitely, and an index root whose requests fail would fail a `recover` that now skips it. Neither was run, so the change was not shown to be safe.
