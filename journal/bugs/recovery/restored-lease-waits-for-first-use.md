# A restored lease did not age until its key was used

- Date: 2027-01-09

A model, testing the operator's tools, backed up a lease of 20 s, restored it into `objects`, and ran a server for 45 s. The first `Acquire` of the key then got `LEASE_HELD`, with the lease's whole remaining time ahead.

A root's clock continues by the readings of the process that built it. A restored root named no process that the new bucket knew, so its clock started at its first load. Servers load shards and partitions when they start, but a key's root only for a call.

The restore now acts as a process: each key's root gets the new bucket's ID as its process ID, and `clocks` gets a reading of it (`RestoreClock`). To a server, that is a bucket whose last server stopped at its last commit, so the time between the restore and the first start does not count.
It needs no new field, and costs one more encoding of each key's root. A restore that an earlier build began in the same layout cannot be resumed once it has written a key's root; it needs an empty prefix.

If all three reads of `clocks` at the first start are stale, the reading is lost and the clock starts at the first use, as after a restart with such reads.

`BackupSourceTest.restoredLeaseAgesOnlyWhileServersRun` shows it, with and without a change of layout.
