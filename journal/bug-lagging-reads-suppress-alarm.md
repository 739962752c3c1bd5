# With lagging reads, a proved rollback raised no alarm

A model found it as a tester. Three busy servers had 1 s of read lag when one root went back. No alarm came in 25 s, and after a rolling restart the held key was granted again with the same token.

The server with the proof fenced its peers before it stored the alarm. That CAS takes its tag from a read, and with stale reads a busy peer rewrites its witness for every check, so it never succeeded.

The server now logs and stores the alarm first. It still keeps the root until its peers are fenced, and [at first](bug-mutual-fence-ignores-alarm.md) ignored that alarm in its own checks. A peer that has read the alarm stops writing its witnesses, and the fence then succeeds.

An unconditional write, as in `recover`, would not wait for the read lag, but servers change witnesses only by CAS. So if the server with the proof ends within one read lag, a peer can serve the root until it reads the alarm.

`RollbackDetectionTest.rootThatAloneWentBackStopsEveryServerWhileReadsLag` failed before.
A tester saw the remaining case once, and once more with a server of 0.3.0 in the cluster. `rootThatAloneWentBackIsNotGrantedAgainAfterItsServerCrashesWithinTheReadLag` is expected to fail.
