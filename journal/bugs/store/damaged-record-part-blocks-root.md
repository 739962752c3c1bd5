# One damaged bit in request records made a root unusable

- Date: 2027-01-09

A model, testing [the correction of damaged bytes](damaged-root-blocks-shard.md) on a real server, flipped one bit in a stored part of a root's request records. Reads of the intact key got `DATA_CORRUPTED`.
A search for the same mistake found runs: one damaged byte blocked every message of its run.

**Cause.** Both have one checksum for many entries, and had no fingerprint that could confirm a correction.

**Fix.** From feature level 3, their `Payload` has a fingerprint, and `PayloadReader` corrects one byte.

**Cost.** 9 bytes for each part and each run of several messages, and one more pass over it at its write. The CPU time was not measured.

**What remains.** Two damaged bytes, or one in data from before feature level 3, as for blocks. A backup does not correct a run.

**Test.** `oneDamagedByteOfRequestRecordsIsCorrected` and `oneDamagedByteOfARunIsCorrected` in `DamagedObjectTest`.
