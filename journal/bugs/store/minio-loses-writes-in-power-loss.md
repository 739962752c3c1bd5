# `init` accepted MinIO, which loses acknowledged writes in a power loss

- Date: 2027-01-10

A model found it as a tester. MinIO 2025-01-20 ran on ext4, which was copied at the block level right after a checkpoint was acknowledged. The next server returned the previous checkpoint, with no alarm.

**Cause.** MinIO syncs an object's temporary `xl.meta`, renames it, and answers without syncing the directory. The probe gave the risk of an unsynced store only to SeaweedFS and Azurite.

**Fix.** The probe gives it to each store that its check of the drives recognizes as MinIO, which also works behind a proxy that replaces the `Server` header. `init`, `doctor` and `prove` need `--allow-unsynced-store`, and a server warns.
With the mount option `dirsync`, the tester lost nothing. No S3 client can see that option, so the flag is still needed.

**Cost.** Scripts that run those commands on MinIO need the flag.

**Tests.** `DoctorCommandTest.minioWithOneDriveNeedsTheFlag`, and `RealStoreTest.probeKnowsThatTheStoreDoesNotSync` on MinIO itself.
