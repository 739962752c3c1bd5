# With lagging reads, a proved rollback raised no alarm

- Date: 2027-01-09

A model found it as a tester. Three busy servers had 1 s of read lag when one root went back. No alarm came in 25 s, and after a rolling restart the held key was granted again with the same token.

The server with the proof fenced its peers before it stored the alarm. That CAS takes its tag from a read, and with stale reads a busy peer rewrites its witness for every check, so it never succeeded.

The server now logs and stores the alarm first. It still keeps the root until its peers are fenced, and [at first](mutual-fence-ignores-alarm.md) ignored that alarm in its own checks. A peer that has read the alarm stops writing its witnesses, and the fence then succeeds.

[A mark in the root](rollback-proof-lost-in-crash.md) covers a server that ends within one read lag of its proof.

`RollbackDetectionTest.rootThatAloneWentBackStopsEveryServerWhileReadsLag` failed before.
