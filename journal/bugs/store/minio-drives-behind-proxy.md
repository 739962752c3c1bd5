# MinIO with several drives passed the probe behind a proxy

- Date: 2027-01-09

A model found it as a tester. Behind an nginx that forwards only the bucket's paths, `doctor` called MinIO with four drives safe, although [it is not](minio-drives-pass-probe.md).

**Cause.** Only `/minio/health/cluster` reports the drives. The proxy answers it with 403 or 404, and the probe took a reply without `x-minio-write-quorum` for a store that is not affected.

**Fix.** The probe refuses a store that behaves like MinIO if 20 health requests get no such header, and its message names the path to forward.

**Cost.** One drive and four give the same replies through such a proxy, and no S3 request shows the defect. So a safe cluster of 0.3.0 behind it must forward the path before its upgrade.
Another store whose `If-Match` creates a missing object is refused too.

**Test.** `DoctorCommandTest.minioWithSeveralDrivesBehindAProxyThatForwardsOnlyTheBucketFails` failed before.
