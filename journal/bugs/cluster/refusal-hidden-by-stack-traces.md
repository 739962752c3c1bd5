# Stack traces hid why a server had refused its bucket

- Date: 2027-01-09

A model saw `RollbackTest.oldDiskStopsTheServerUntilTheBucketIsRecovered` fail. The server had refused the bucket correctly, but a connection arrived while its loops stopped,
and that connection's stack traces pushed the reason out of the log's last 20 lines.

The server now closes its listener before it logs the reason. The race has no deterministic test.
