# The store probe passed without reaching every endpoint

- Date: 2027-01-09

A model found it as a tester. With one closed port among four `--store-endpoint`s, `doctor` printed `safe` and exited 0. A server that started meanwhile became
ready once that endpoint came up, although it ignored `If-Match`. The tester also saw `doctor` exit 0 when every read was damaged or a 404.

`ProbeEvidence` needed twelve passes of each check from any of sixteen workers, so the healthy endpoints supplied them all. The measurement summed over endpoints
in the same way, sent its large objects, listings and deletions to the first four only, and took the warnings from the first. It never compared a body, and ignored every 404 as stale.

Each endpoint now has its own workers, evidence, measurement and warnings, and a failure names its index. A read fails unless it returns a body that was written. A 404 may
still be stale, so a read is repeated until one of its kind has succeeded on that endpoint, and fails after 60 s.

The probe sends its hundred writes to each endpoint, in parallel. `doctor` measures the endpoints in turn, and takes as much longer as reads lag.

`DoctorCommandTest` has a test for an unreachable endpoint, an operation that fails on one endpoint, damaged reads and missing objects. Its mock used to answer every read with 404,
and now returns what it stored.
