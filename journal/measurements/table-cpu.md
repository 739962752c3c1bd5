# The table's CPU time

- Date: 2027-01-08
- Summary: The changes that reduced the CPU time of flushes, lookups and commits.

## Problem

In a JFR profile of one `packed` server at 3,960 cycles/s on a busy host, the table had 41% of the Java samples: flushes 10%, lookups 8%,
building versions 6% and evacuation 4%. No single method had over 4%. Request records had under 1% in their own methods, and were left alone.

## Changes

A single-threaded loop drove ten roots of 31,000 keys through acquisitions, completions and request records, with the server's JVM flags, on an 8-core virtual machine. Each line adds
one change to the line above. The builds alternated, and all gave the same checksum of tokens. The stored format is unchanged.

| Change | µs a cycle, three runs, sorted | Own gain, best run |
|---|---|--:|
| Control | 15.40, 16.97, 24.41 | |
| Merges and scans copy bytes, without an object for each row (93be574) | 14.78, 14.94, 26.33 | 4% |
| An evacuation reads one field of each encoded row (5328bdd) | 13.67, 14.01, 17.46 | 8% |
| Inline rows are found by hash; keys compare by an 8-byte prefix (be37039) | 13.15, 13.36, 16.01 | 4% |
| Layers link to their cached filters; an eviction removes the link (f750295) | 12.79, 13.08, 16.53 | 3% |
| An unchanged payload skips the space map (d81252f) | 12.87, 12.88, 14.14 | None measurable |

A real server (`peak.json`, `packed`, 3 cores, 21 shards, 3,960 cycles/s for 50 s) used 0.217, 0.216 and 0.219 ms a cycle without the five, and 0.207 and 0.212 with
them, in alternating runs; the third result was lost with its machine. That is 3%, and the estimate for flat rows and mutable leases together had been 15 to 20%.

The profile misled: it leaves out the kernel and the collector, and a busy host probably inflates cache misses. About 2 KB of each cycle are still copied
into the row, each root version until the flush, the segment and the cache. Only writing a payload once, outside the root, would remove that, and it costs a write of latency.

## An evacuation scans the whole paged tree

It visited 12 rows for each one that it moved with 31,000 keys in a root, and 114 with 310,000. With the scan on bytes, a cycle took 31 and 33 µs (one run each, on a busy host, all
blocks cached), so the scan stays. A tree beyond the cache is read from the store once for each 16 MiB of evacuated objects. An index from objects to rows would avoid that, but adds a row to each checkpoint.
[evacuation.md](../decisions/evacuation.md) later bounded the ratio in another way.

## Random delays

A body above 128 bytes stayed where it had arrived, but delayed messages leave in the order of their due times. Beyond the cache, each cost a read. More read-ahead
would hide the latency and keep the requests. A delayed run of up to 2 KiB now keeps its body in its row, so merges sort the bodies too.

On the virtual clock: 200,000 bodies of 300 bytes, a 24 MiB cache, 50 consumers, the first 10 s of the drain.

| Layout | Limit in the row | Messages/s | Reads a message | MB written since the start |
|---|--:|--:|--:|--:|
| `objects` | 128 | 6,504 | 0.177 | 263 |
| | 2,048 | 8,842 | 0.005 | 749 |
| `packed` | 128 | 917 | 1.027 | 336 |
| | 2,048 | 4,149 | 0.010 | 463 |

The price is that merges rewrite the bodies. `packed` made 395 reads in those 10 s, one for each read latency, so the next limit is probably that a lane reads its blocks one after another.
Larger bodies still cost a read each.

That guess held for `packed`, so `ReadAhead` now reads a lane's next second of blocks. It did not help `objects`: a backlog that spread over new partitions stored its moved bodies outside their rows again.
`bench-capacity --data due` drains 1M such messages from 1 GiB heaps. One run each, on one machine of 8 cores:

| Messages/s | `packed` | `objects` |
|---|--:|--:|
| Before | 19,300 | 9,800 |
| Read-ahead | 30,100 | 7,900 |
| Moved bodies also stay in their rows | | 21,600 |

On the virtual clock in `objects`, the second change alone raised a drain of 30,000 messages from 1,375 to 6,408 a second. Read-ahead raised one of 200,000 from 6,467 to 8,433; four seconds of it gave 8,978, for four times the memory.
