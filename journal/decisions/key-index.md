# An index of key names

- Date: 2027-01-08
- Summary: How key names are stored for sorted listings in each layout, and what that costs a cycle.

## Problem

Keys are stored by the hash of their names, and a store's listing may lag or omit objects. A key listing must be sorted, and have every acknowledged key. In `packed` that is
easy: a name row shares the commit that creates its key. In `objects` each key is its own root, so the name needs a second root. At the peak most tasks bring a new key, and the servers have no CPU time to spare.

## Options for `objects`

Only the last two were built. The other costs are calculated.

| Option | Cost for a new key | Verdict |
|---|---|---|
| Write the name, then the key | One more write in a row, 60 ms | Too slow |
| Collect names in memory, and write them later | Almost none | A crash loses acknowledged names |
| The partition indexes each key while it acquires it | A name for every task, new or not; about 1.5% more writes | It also lists keys that were never acquired |
| Leave the names in the partitions for ever | Almost none | A listing would ask every partition that ever existed, and a deleted queue could not be removed |
| **Write the name and the key concurrently, and reply after both** | The slower of two writes: 20 to 35 ms more | Used for plain acquisitions and quiet queues |
| **Put the name in the commit of its task's claim, and move it later** | See below | Used by a partition from 4 new keys in 2 s |

A task's acquisition is acknowledged only by its delivery, and the partition commits a claim before that. So the partition appends the name to a log row of that commit,
and sends the log to an index root every 2 s or 4 KiB. The key's row records that it is indexed, so later cycles add nothing.

A listing must see the logs too. A log takes names only after it has registered with an index root, and that root queries its sources before it reads its own rows, which is the direction in
which names move. Registrations and closings can arrive late, so each carries the partition's term and the number of the opening. A root accepts 64 sources; further partitions use the concurrent write.

Any of the 8 index roots may have any name, and a listing merges them. A server therefore writes to a root that it owns, and hedges to another, so a lost
index root does not block acquisitions. A name is written without reading its row, and the table's merges do the sorting.

## Cost

`testing/simulation/run model --rate 2000 --seconds 20`, on the virtual clock; the last 10 s, in which about 95% of the keys are new; means of three seeds. The control is the same build with the index disabled.

| For each cycle | `objects` without | with | `packed` without | with |
|---|--:|--:|--:|--:|
| Commands | 6.790 | 6.796 | 6.954 | 6.975 |
| Store reads | 0.998 | 1.001 | 0.001 | 0.001 |
| Store writes | 2.572 | 2.577 | 0.584 | 0.583 |
| Written bytes | 19,095 | 19,314 | 41,042 | 41,196 |
| Wait p50 / p99, ms | 63 / 228 | 62 / 235 | 98 / 216 | 98 / 222 |
| Cycle p50 / p99, ms | 266 / 494 | 266 / 497 | 198 / 405 | 198 / 407 |

In a profile of the model, the index had 10 of the core's 1,148 samples in `objects`, and 6 of 1,250 in `packed`. Runs this short omit the merges of a large index.
A stored backlog, after a restart, drained at 3,221 cycles/s without the index and 3,211 with it (two seeds).

A first comparison, of one run each at 8,000 cycles/s, showed a wait p99 of 346 ms against 251. Its two queues had grown to different partition counts, and the controlled runs did not repeat the difference.

## The time of a page

`KeyListingModel`: virtual clock, `s3-standard`, cold caches, unmerged layers, 50 pages from random positions.

| Keys | Page size | p50 / maximum, ms | Reads | Writes |
|---|--:|--:|--:|--:|
| 20 million, `packed` | 100 | 319 / 492 | 129 | 68 |
| | 1,000 | 383 / 563 | 659 | 65 |
| 2 million, `objects` | 100 | 294 / 414 | 108 | 8 |
| | 1,000 | 312 / 462 | 1,004 | 8 |

On three real servers with 1 GiB heaps, `wayline bench-capacity --data keys --layout packed` listed 20 pages of 100 after restarts. A page took 383 ms on average among 2 million keys, and 538 ms
among 20 million. Each is one run, on one 8-core virtual machine that ran other jobs too.

The writes confirm that each root's owner is still its owner. The descriptions of the keys are not confirmed, because in `objects` that would be a write for each key.

## Keys of earlier releases

An old server writes no names, so the scan starts only at feature level 2, and covers the keys of a rolling upgrade too. In `objects` it can only use the store's listings. It
waits 60 s for them to catch up, and a key that it misses is indexed by its next acquisition. Until the scan ends, pages say `incomplete`; refusing them would hide the new keys as well.
