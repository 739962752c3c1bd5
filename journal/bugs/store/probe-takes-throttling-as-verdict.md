# The store probe took a proxy's 429 as a verdict

- Date: 2027-01-09

**Found by** a tester, a model, with real MinIO behind a proxy.

**Symptom.** One 429 for the probe's write made it accept MinIO with four drives. A brief 429 on the health path made a server refuse MinIO with one drive.

**Cause and fix.** Only a status from 500 counted as no answer. Now 408 and 429 do too, so the check is repeated. There is no cost.

**Test.** `DoctorCommandTest.throttledWriteDoesNotRuleOutMinio` and `throttledHealthPathIsNoVerdict`.

**Second case.** Another tester showed that a 403 for that write still ruled out MinIO. The first fix listed the statuses that are no verdict, which was the wrong way round.
Now only 412, or 404 with `NoSuchKey`, rules it out. `deniedWriteDoesNotRuleOutMinio` failed before with each of six statuses.

**Cost.** A store that answers `If-Match` on a missing object in another way is not accepted. None is known.
