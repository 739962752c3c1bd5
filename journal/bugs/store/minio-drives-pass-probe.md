# MinIO with several drives passed the probe

- Date: 2027-01-09

A model found it while it tested stores: with four drives, MinIO accepted 9 of 400 writes with a false condition after a SIGKILL, and `doctor` had called it safe. Two servers can then grant one key.
MinIO skips the condition when it cannot read the object with a quorum ([issue 21603](https://github.com/minio/minio/issues/21603)). I reproduced that by leaving another version on each of four drives; a write with a wrong tag got 200.

No S3 request produces such an object, so no trial can show the defect. But MinIO reports its write quorum at `/minio/health/cluster`: 1 for one drive, 2 for two, and 3 for four. After an endpoint's trials, the probe now refuses a quorum above 1.
On another store that path is an object of somebody's bucket. So the probe asks only an endpoint that calls itself MinIO, or whose `If-Match` creates a missing object, which a proxy cannot hide.

It costs one or two requests at each start on a custom endpoint. A cluster on such a MinIO no longer starts, and neither does one on a later build that has the upstream fix; none was available to test.
A proxy that blocks the health path [still hides the drives](minio-drives-behind-proxy.md).

`DoctorTest.rejectsMinioWithSeveralDrives` shows it.
