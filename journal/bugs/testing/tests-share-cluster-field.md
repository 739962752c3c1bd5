# A test of the CLI lost both of its servers

- Date: 2027-01-09

**Found by** a model, in a run of `CliJobsTest` under load. Another model saw it again in `CliKeysTest`.

**Symptom.** Every call ended with `Connection refused` from both servers.

**Cause.** It was in the tests. All subclasses of `CliFixture` kept their cluster in one static field. `WorkerConformanceTest` is concurrent, so JUnit runs it beside the next class
of the same JVM. Both then used the cluster that had started last, and the first class to end closed it.

**Fix.** Each class has its own entry in a map.

**Test.** `WorkerConformanceTest` and `CliKeysTest` in one run: `CliKeysTest` failed without the fix.
