# One damaged bit made a key or a whole shard unusable

- Date: 2027-01-09

The documents admitted it, and a model showed it on real servers: after one flipped bit in a shard's root, every key of that shard got `DATA_CORRUPTED`, new ones included. The same held
for a block of a segment. A root or a block has the only copy of its tokens, and its checksum could only detect damage.

**Fix.** A CRC is linear, so the difference between the stored and the computed CRC32C gives the offset and the value of one damaged byte (`ObjectRepair`). That alone is a guess: in a root of 1 MiB, about 6%
of larger damage has the checksum of some damaged byte, and correcting that byte would invent a state. So an independent hash of the written bytes must confirm the result.

| Damaged | Confirmed by |
|---|---|
| A root, or a segment's block or index, from feature level 3 | A stored 64-bit fingerprint |
| An older root, or `format` | The store's tag, where it is an MD5 digest and the damage has left it unchanged |

The result is the version that was written, and a CAS proves its freshness as for any read. The next commit, or a backup, stores the root intact. A block is corrected at each read until a merge replaces it.

**Cost.** 11 bytes for each root, 8 for each block, and one more pass over each at its write. The CPU time was not measured.

## What remains

Two or more damaged bytes outside a root's inline values are still reported as `DATA_CORRUPTED`. So is a damaged format version, which looks like a newer release's object, and a block from before feature level 3.

| Option | Verdict |
|---|---|
| Load an earlier version, or a second copy | Two objects cannot change in one CAS. The copy can lack an acknowledged grant, so it would repeat a token and serve an older state |
| A checksum for each row, and skip the damaged rows | A row whose key is damaged could be any key's, so no absent key is known to be new, and each older row in a segment may have been replaced |
| Serve only new keys, above a token floor | For the same reason, no key is known to be new. A held key would get a second holder |
| Parity bytes in the root | Each commit grows by the length of the damage that it covers. A truncated object or a lost disk block exceeds any small amount |

**Tests.** `ObjectRepairTest` damages every byte of a root, and builds damage that imitates one byte. `DamagedObjectTest` and `BackupSourceTest` show the correction, and the former what remains, as does `damaged_root_blocks_shard.py`.
