# The cost of an evacuation

- Date: 2027-01-08
- Summary: How the cost and memory of copying live payloads out of mostly dead objects are bounded.

## Problem

An evacuation copies the live payloads of mostly dead objects, and finds their rows by scanning the root's paged tree. It took at most 16 MiB of objects,
whatever the tree's size. So the scan's cost for each moved row grew with the tree: [12 rows with 31,000 keys in a root, and 114 with 310,000](../measurements/table-cpu.md).
Its memory was not reserved either: it read up to 16 MiB of objects at once, in any number of roots.

## Options

| Option | Verdict |
|---|---|
| A list of row keys in each object, as in WiscKey | Rejected by calculation. Keys are hashed, so each listed key costs a block read, dead or not: 8,000 reads for 16 MiB of 2 KB values, where the scan of 310,000 keys needs 40 reads of 1 MiB. A message's row key also changes up to four times |
| A row for each payload, keyed by its object | Rejected by calculation. It adds a row and a tombstone to each checkpoint, which every merge then copies |
| Each block's index lists the objects that it references | Rejected by calculation. Every merge would parse every row, which is what the scan does, but more often. With 250 hashed keys in a block, few blocks could be skipped |
| **An evacuation takes an eighth of the root's stored bytes** | Chosen. The scan is then a fixed multiple of the work, and the stored format does not change |

The size stops at eight times the paged tree, where the scan no longer matters. Otherwise a partition with 50 GB of large messages would lose hours of copying at each change of owner.

A larger evacuation cannot hold its objects in memory, and a scan in key order visits them at random. So it has three steps: find all rows, copy the payloads object by object,
and update the rows in key order, one flush at a time. Only the rows' keys and locations stay in memory, 256 bytes each, reserved with the merges' buffers. Above a sixteenth of the budget, the
search drops its densest objects. By calculation that starts at 50M keys on 64 shards with 1 GiB heaps, and the ratio grows from there.

## Result

`RootContentTest` overwrites random keys five times each, with values of 1,000 bytes, flushes of 4 KiB and segments of 16 KiB. The counts are deterministic.

| Keys | Version | Evacuations | Scanned rows | Moved rows | Ratio | MB read | MB written |
|--:|---|--:|--:|--:|--:|--:|--:|
| 1,000 | Before | 7 | 6,446 | 76 | 85 | 0.50 | 6.63 |
| | After | 2 | 1,953 | 104 | 19 | 0.10 | 6.67 |
| 10,000 | Before | 142 | 1,270,772 | 1,801 | 706 | 10.47 | 76.41 |
| | After | 8 | 76,148 | 2,472 | 31 | 2.87 | 76.71 |

The price is that a larger selection includes denser objects: 37% more rows moved, and 0.4% more bytes written. The fall in bytes read comes from a separate change: an object with one live
payload is read by range.

I had guessed a ratio of 18 and asserted 30. The ratio is about four divided by the live fraction of the selected objects, and with five values in an object, the sparsest eighth is nearly empty.
