# A damaged staged value made its key or shard unusable

- Date: 2027-01-09

A model, as tester, flipped one bit in a value that was staged and never published. Its key, and in `packed` every key of its shard, got `DATA_CORRUPTED` from then on.

**Cause.** The root's second checksum omitted only published values, so staged ones counted as metadata.

**Fix.** From feature level 3 it omits them too, and a salvaged root drops a staged value that fails its SHA-256. A completion that names it is refused, and the holder can stage it again. A root of level 2
keeps the checksum that 0.3.0 expects. Each commit now scans the fields of its inline key rows a little deeper.

**Test.** `DamagedObjectTest.damagedStagedValueLeavesItsKeyUsable`, which failed in both layouts, and `RootCodecTest.keepsTheChecksumOfFeatureLevel2`.
