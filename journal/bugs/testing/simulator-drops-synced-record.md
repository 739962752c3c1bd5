# The durable simulator dropped a damaged record that it had synced

- Date: 2027-01-09

A model found it by reading, and another, as tester, showed it: after one changed byte in the last record, the simulator started without the acknowledged object.

**Cause.** Only a later record proved that an earlier one had been synced, and the search for it followed the records' sizes. So damage in the last batch, or in any size, looked like a torn tail.

**Fix.** `SyncMarker` follows the records after each fsync, and recovery looks for it at every offset. It costs one write to the page cache for each batch. It has no fsync of its own, which
would double a write's latency; so damage to the last batch still passes for a torn tail if a power failure has also lost the marker. Release 0.3.0 takes a marker for a torn tail, and drops it.

A marker in a file of its own was rejected: a copy of a running simulator's directory could have it ahead of the segment.

**Test.** `ObjectLogTest.corruptionOfTheLastSyncedRecordFailsRecovery`; its four cases failed before the fix. Two tests that imitate a crash by editing a synced file now leave the marker out, as a crash would.
