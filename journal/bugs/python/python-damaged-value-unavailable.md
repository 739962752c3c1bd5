# Python reported a damaged large checkpoint as unavailable

- Date: 2027-01-09

A model found it as a tester, with one flipped bit in the last chunk of a stored value of 20 MB. `lease.read_state()` downloaded it again
and again for 330 s, and raised `UnavailableError`. Code that catches `DataCorruptedError` to replace the value never ran.

After its headers, an HTTP response can only end early, and every retry ended in the same way.

A server now remembers the last 1,024 chunks that failed their checksum, and a later read of such a value fetches that chunk before it
sends anything. So the retry gets `DATA_CORRUPTED`, at the latest once each server has failed once, and a repaired object is served at
once. Letting the client infer damage from repeated truncation was rejected: a proxy can cause that too, and the application would then
replace an intact value. The cost is one early fetch for such a value. Servers of 0.3.0 still give `UnavailableError`.

Test: `CorruptionTest.corruptedBlobIsReportedAndNeverServed`.
