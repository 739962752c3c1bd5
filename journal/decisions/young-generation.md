# A young generation that shrinks when the heap fills

- Date: 2027-01-10
- Summary: A fixed third of the heap left a backlogged server no room for survivors, and caused a full collection every 5 s. The third is now a maximum.

## Problem

On twelve servers at ten times the peak, one server fell behind and held 2.6 to 3.1 GB in its old generation, of a heap of 4.9 GB. Its young collections then failed to evacuate, and it stopped for 0.8 to 1.1 s
every 5 s until the run ended. Peers suspect a server after 0.8 s.

`NewRatio=2` sets the young generation's minimum as well as its maximum. G1 kept allocating 1.4 GB between collections, which left about 300 MB for over 400 MB of survivors.

## Options

A synthetic program on a heap of 2 GB replaced its live objects at a fourteenth of its allocation rate, and kept others for a short time. The three settings ran side by side, once for each size:

| Setting | Young collections with 400, 1,100, 1,200 and 1,300 MB live | Evacuation failures |
|---|---|---|
| `NewRatio=2` | 20, 22, 25, 34 | 0, 8, 4, 2 |
| **`G1MaxNewSizePercent=33`, `MaxGCPauseMillis=400`** | 21, 22, 26, 34 | 0, 0, 0, 0 |
| That, `G1NewSizePercent=2` and `G1ReservePercent=12` | 21, 25, 31, 54 | 0, 0, 0, 0 |

An earlier version of the program, which first allocated 1,300 MB without any garbage, had failures and full collections under every setting. So this does not protect against a heap that fills within one or two collections.

The pause goal is above G1's 200 ms, because the open calls survive whatever the young generation's size. A smaller one would pause as long, and more often.
A maximum of half the heap saved little in `objects`: 21 ms of collection a second against 23 on the other server of one run, with pauses of 82 ms against 69.
On a small fleet with room in its heap, the young generation stayed at its maximum. No test covers these flags.
