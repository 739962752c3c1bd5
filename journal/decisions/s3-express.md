# S3 Express One Zone

- Date: 2027-01-10
- Summary: A directory bucket gets sessions and commits at most every 20 ms, which saved 44% of the bill for 6 ms of wait. The real service is untested.

A write takes 10 ms there, against 60 ms on S3 Standard, and costs $1.13 instead of $5 per million, plus $0.0032 for each GB. A busy log would write three times as often, and a busy root six times.

## The protocol

A bucket whose name ends with `--x-s3` is a directory bucket, so there is no flag. A thread outside the event loops calls `CreateSession` through the shared client. It renews a session after one of its five minutes, by the monotonic clock, and retries every second.
Reading the session's `Expiration` would have made a wrong wall clock matter.

No emulator exists, and a simulator by the adapter's author would share the adapter's mistakes. So the AWS SDK checks each side:

| Check | Test |
|---|---|
| 2,000 random signatures, with IAM credentials and with a session, equal the SDK's | `S3SignerTest` |
| Host names equal the SDK's, with FIPS, dual stack and a Local Zone | `StoreOptionsTest` |
| The SDK's own client gets a session from the simulator and uses it | `DirectoryBucketsTest` |

The simulator refuses path style, a missing or expired session, `Content-MD5` on a PUT and a listing's prefix without a slash. It is still kinder than the service in one way: it reverses each page of a listing, but its pages are in order. The statuses of its refusals are guesses.

**The strict simulator found a bug.** `ObjectStore.list` said that a prefix ends with a slash, and I believed it. Backup, restore and the sweep of a process's logs pass other prefixes, and the audit's restore hung.
The adapter now lists the enclosing directory and filters it. `wayline prove` had passed, because a sweep that cannot list only leaves garbage.

## Pacing

`peak.json` in `packed`, with a small preload, on the `s3-express` profile without injected faults. Three servers had two loops each. Each pair ran side by side on seven cores each, once, for 30 s.

| Cycles/s | Least interval | Writes/s | Reads/s | $ an hour | Wait p50 / p99, ms |
|--:|---|--:|--:|--:|---|
| 800 | None | 719 | 749 | 3.23 | 20 / 50 |
| 800 | 20 ms | 385 | 397 | 1.82 | 25 / 60 |
| 80 | None | 369 | 270 | 1.59 | Not valid |
| 80 | 20 ms | 308 | 150 | 1.32 | Not valid |

Other programs took the cores of the second pair (both had a p50 of 100 ms and a p99 of 850 ms), which also enlarges batches. One pair is thin evidence for the waits; the counts follow from the interval.

With 20 ms, a root writes at most three times as often as on S3 Standard, at under a quarter of the price, so its requests cost less than there. I tried no other interval.
The interval is a floor of `CommitPacer`, so a key's own root and the release that a hot lease expects are not delayed. The layout `objects` was not measured.

A bill at the peak's 8,000 cycles/s was not measured. The bytes alone, 21 KB a cycle, would be $2 an hour.
