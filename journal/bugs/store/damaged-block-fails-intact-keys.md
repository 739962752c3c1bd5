# One damaged block failed every key of its segment

- Date: 2027-01-09

A model, as tester, flipped one bit in a segment of a shard. 2,392 of 3,000 keys then got `DATA_CORRUPTED`, as did 100 of 100 keys that had never existed. A block has about 200.

**Cause.** A lookup reads ahead, and reads a small segment together with its index. `SegmentFetcher` failed the whole read for any damaged block in it, so the intact index and Bloom filter were never cached.

**Fix.** A fetch omits a damaged block that it did not ask for. Backups and merges, which need every block, still fail. No cost.

Unless [the damage is one byte](damaged-root-blocks-shard.md), the keys of the damaged block stay unusable, and so does a root with a damaged resident block: those hold the only copy of their tokens.

**Test.** `DamagedObjectTest.damagedBlockLeavesTheSegmentsOtherKeysUsable`: 733 keys failed before the fix, where a block has under 250.
