# Concurrent transfers never finished on a slow link to the store

- Date: 2027-01-10

A model found it as a tester. With 20 MB/s to a healthy store, 0 of 14 concurrent writes of 50 MB succeeded, and 0 of 16 reads, while the link carried twice their bytes. One at a time, all succeeded.
The search for the same mistake found it for large enqueues in both layouts.

**Cause.** Transfers were admitted by memory alone. Each loop had up to 32 MiB in flight, so each request fell below the 1 MB/s that the adapter demands, and timed out after it had used the link.
The timeout of a chunk also counted its time in the server's own queue. One failed chunk ended its transfer, whose retry refilled the queue. Hedges added copies to the full link.

**Fix.**

| Part | Rule |
|---|---|
| `TransferWindow` | One for each endpoint and direction, shared by all loops. It limits the bytes in flight of objects above 64 KiB and commits above 512 KiB. The limit grows while transfers reach 8 MB/s, and shrinks while they do not. The target [follows uncontended transfers](transfer-window-restricts-idle-link.md) if they are slower |
| `TransferGroup` | New work whose first transfer cannot start within 0.4 to 0.8 s (a stream) or 1.5 to 3 s (a call) gets `OVERLOADED` before it has used the link. Later transfers wait |
| Timeouts | A wait behind transfers that succeed does not count. A wait behind a silent store does, so that is still reported after 9.4 s |
| Read-ahead, parallel chunks, hedges | Only while the window has room |
| `StoreAdmission` | Refuses a large enqueue or relay while two windows of bytes wait. In `packed` its bytes travel in a commit, which cannot be refused later |

**Results** on real processes, one run each, on a machine with a load of about 100:

| Case | Time of the bytes | 0.5.0 | Now |
|---|--:|---|---|
| 14 writes of 50 MB at 20 MB/s | 35 s | None in 80 s | 41 s in `objects`, 36 s in `packed`; 700 MB sent |
| 16 reads of 50 MB at 20 MB/s | 40 s | None in 90 s | 40 s in both; 800 MB sent |
| 6 writes, then reads, of 12 MB at 2 MB/s | 36 s | Not run | 37 and 36 s |
| 300 writes, then reads, of 900 KB at 10 MB/s | 27 s | Not run | 29 and 28 s |
| 60 enqueues of 4 MB at 10 MB/s, `objects` | 24 s | None in 80 s | 41 s; 278 MB sent |
| The same in `packed`, which writes each byte twice | 48 s | None in 80 s | 71 s; 613 MB sent |

Renewals beside the last four rows all succeeded.

**Cost.** Three alternating runs without a limit on the link, in seconds:

| 50 MB each | 0.5.0 | Now |
|---|---|---|
| 12 writes in turn | 2.60, 3.07, 2.96 | 2.67, 3.13, 3.14 |
| 12 reads in turn | 2.27, 2.40, 2.97 | 2.39, 3.23, 3.07 |
| 8 concurrent writes | 1.33, 1.29, 1.38 | 1.45, 1.39, 1.29 |
| 8 concurrent reads | 0.79, 0.94, 0.80 | 0.79, 0.80, 0.74 |

With the final values, the 14 writes took 35 s alone, and 54 and 44 s (with three `UNAVAILABLE` in the first) while four such runs shared three cores. The 16 reads took 40 s, and the enqueues in `packed` 63 s.
Without a limit on the link, 12 writes in turn took 3.24, 2.90 and 2.41 s against 2.73, 2.83 and 2.81 s in 0.5.0, and 8 concurrent ones 1.35, 1.17 and 0.96 s against 1.21 s each time.

A new server starts with a window of 8 MiB, so its first large transfers take one more round trip. A reader that used to wait on a full link can now get `OVERLOADED`.
While a link is full, a renewal in a shard with a large batch waits for that commit's turn.

**What remains.** One chunk of 4 MiB must still reach the store within the adapter's 7.2 s, so a link needs 0.6 MB/s. A library's call without a lease still gives up after its own timeout if it is refused for that long.

**What failed.**

- With only immutable objects in the window, `packed` finished 1 of the 60 enqueues. With large commits too it finished 49, and it needed the refusal for the rest.
- With a fixed wait before a refusal, the refused readers returned together, and the link was idle meanwhile. The wait is now random.
- With a target of 4 MB/s and a wait of up to 1.5 s for streams, a download's chunks came 2.5 s apart. The Python library allows 3 s at first, so 16 readers used 1,199 MB for 800. With the present values they use 800 MB, in 40 s. The tables above are from before that change.
- Rejected by reasoning: a limit from the measured delivery rate, since transfers that end together make a short sample far too high; and serving the oldest stream first, since the others would exceed their clients' timeouts.

**Tests.** `SlowLinkTest`, on a model of a shared link with the adapter's timeouts, and `LargeBatchAdmissionTest`.
