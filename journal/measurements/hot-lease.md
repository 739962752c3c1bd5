# The hot lease

- Date: 2027-01-08
- Summary: Order and hand-off rate with 3,000 waiters and 3,000 pollers on one key.

`hot-lease-shared.json` (3,000 waiters and 3,000 pollers on one key) gave 8 grants/s, against 14 without pollers, and 8
grants out of order. A 30-server fault run had 89 out of order. On the fsyncing store the target was 5 times etcd.

All figures come from a shared 32-core virtual machine, at load averages of up to 67. The load changed them more than most
code changes did.

## Order

| Cause | Change |
|---|---|
| The first waiter is between two long polls when the key is released | The key is reserved for 250 ms. An expired reservation disables reservations for 2.5 s |
| A new owner receives rerouted calls in any order. An overloaded cold start changes owners without any fault | Waiters are sorted by when their call reached its first server |

Each has a test in `HotLeaseTest` that fails without it. **The order is still not exact after an owner change:** a new owner
knows only the age of the current call. Keeping the age across calls needs a field from the client, which we did not build.

Full-workload runs were all saturated by their cold start, and the logs that we read show owner changes. Grants out of order:

| Version | Out of order | Grants/s |
|---|---|---|
| Before | 1, 0 | 2.7, 1.4 |
| Reservation, refusals delayed 10 ms | 29, 538 | 0.8, 7.7 |
| And sorting by arrival | 84, 9 | 3.1, 0.9 |
| And rate-limited refusals | 0, 0 | 3.8, 6.7 (10 to 14 in the last 13 s) |

These runs differ in cores and load, so they rank nothing. The 30-server run was not repeated.

## Pollers

A release must return within the committer's linger (10 ms at most), or the hand-off costs two writes. Thousands of
refusals delay it. A fixed delay of 10 ms still left about 13,000 polls/s, because pollers are a closed loop. They cannot
get a key that has waiters, so their refusals now leave 1 ms apart, after 2 s at most. With only the hot key's clients,
no faults and 8 cores, alternating:

| | Grants/s | Store requests/s | Out of order |
|---|---|---|---|
| Before | 10.5, 11.7 | 13.4, 13.6 | 0, 0 |
| After | 15.0, 14.9 | 15.3, 15.2 | 0, 0 |

## Hand-offs on the fsyncing store

`wayline bench --workload workloads/peer-hot-lease.json --durable-store --shared-cores 8 --server-cores 2`, with the
generator on the same 8 cores. It warms up for 70 s, as etcd's run does; after 20 s the old version gave 247/s.

**Roofline.** A hand-off is serial: one `pwrite` and `fdatasync` (0.23 ms measured) and three loopback round trips, with
about 12 thread wake-ups. At an assumed 30 µs each, that is 0.6 ms, or 1,700/s. A grant cannot be committed before its
release, because it carries the state that the holder may still write.

At 698/s (1.43 ms), a hand-off used 0.41 ms of CPU in the generator, 0.40 in the forwarding servers, 0.49 in the owner and
0.33 in the store. Part of that overlaps. No timer is on the path: the linger rounds to 0, and no loop was moderated.

| Option | Result |
|---|---|
| Flush a hot key's request records at 12 KiB, not 96 (kept) | 50 KB a write fell to 6.5 KB. **No measurable gain in rate:** 418, 453 and 663/s, alternating with 317, 552 and 701 before |
| Moderate a loop only above 4 I/O events/ms (2567fd6, not merged) | The owner's loop is at 24% CPU at 700/s, just below the threshold of 25%. But loops above that threshold on another workload had under 2 events/ms, so the rule would disable moderation there too |
| `O_DIRECT` with `O_DSYNC` (not built) | 0.17 against 0.23 ms in a probe |

An earlier series, with the generator on 4 more cores, was worse for the changes: 415, 433 and 462/s before; 242 and 224
with the moderation rule; 325, 281 and 266 with the flush too. Another benchmark ran beside it with a similar period, which
may explain that; we did not prove it.

etcd 3.4.16 gave 84, 79 and 75/s on the same 8 cores, not alternating, and 85 to 146 in earlier runs. So 418 to 663/s is 5.0
to 7.9 times its best here, and 2.9 to 4.5 times its best overall.

## The simulator's share

On `peer.json` at 10,000 requests/s, the durable simulator used 100 µs of CPU a request. The profile is flat: the log
writer 19%, `send` 15%, checksums 10%, the compiler 9%, HTTP decoding 6%, and `Bucket.applyRequest`, under the global lock, 6%.
We changed nothing.

## On a quiet machine

Alternating with etcd 3.5.16, the final version gave 939, 795 and 809 hand-offs/s against 172, 152 and 158. The full `hot-lease-shared.json`
had 14.8 grants/s when calm, all in order. The faults of `peak-failover.json` still reorder about 90 grants. Under the peak's load a hot lease
gets only 10 (`objects`) or 6.5 (`packed`) grants/s; `packed` then spends two writes on each.

## A hold of 20 ms in a busy shard

Beside the peak, `packed` gave 5.7 to 6.4 grants/s. The holder works for 20 ms, so its release always missed a linger of 10 ms, and a busy shard
then starts a write at once: two writes a hand-off. `LingerTimer` adds the last observed hold to the linger, if that was at most 60 ms and
shorter than a write. The shard's other calls pay for it with a longer commit interval.
On three separate servers the rate rose from 6.3 to 9.9 grants/s with a limit of 40 ms, and to 10.5 with 60 ms. On 30 it is 7.3 to 7.7.
