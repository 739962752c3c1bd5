# MinIO with several drives passed the probe behind a proxy that repeats writes

- Date: 2027-01-09

A model found it as a tester. A proxy replaced the `Server` header and repeated 25% of the writes, and `doctor` called MinIO with four drives safe in 6 of 24 runs.

**Cause.** The probe [recognizes MinIO](minio-drives-pass-probe.md) by an `If-Match` that creates a missing object. The first copy of that write created the object and the second got 412, which ruled out MinIO.

**Fix.** After a 412, the probe creates the same name with `If-None-Match`. Only a success rules out MinIO, since it proves that the object was absent. Otherwise the check starts again with a new name, up to 20 times.
The server's witness [already allows for such a repeat](../../decisions/witness-cost.md).

**Rejected.** Requiring several 412s only lowers the probability.

**Cost.** One more write at each start, on a custom endpoint that answers 412 for a missing object. Behind a proxy that repeats nearly every write, the probe reports the store as unreachable.

**Test.** `DoctorCommandTest.minioIsRecognizedBehindAProxyThatRepeatsSomeDriveChecks` failed before, with a write quorum of 3.
