# MinIO with several drives passes the probe behind a proxy

**Open.** A model found it as a tester. Behind an nginx that forwards only the bucket's paths, `doctor` calls MinIO with four drives safe, although [it is not](bug-minio-drives-pass-probe.md).

**Cause.** Only `/minio/health/cluster` reports the drives. The proxy answers it with 403 or 404, and the probe takes a reply without `x-minio-write-quorum` for a store that is not affected.

**Rejected fix.** The probe could refuse a MinIO whose health reply lacks that header. But one drive and four give the same replies through such a proxy, so that would also stop
safe clusters of 0.3.0 at their upgrade. No S3 request shows the defect itself.

**Test.** `DoctorCommandTest.minioWithSeveralDrivesBehindAProxyThatForwardsOnlyTheBucketFails`, on a mock, is expected to fail.
