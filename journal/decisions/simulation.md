# The deterministic simulation

- Date: 2027-01-08
- Summary: The design of the deterministic simulation, and the bugs that it found.

## Problem

The protocols' bugs need three or four faults inside one write's latency. Tests on real processes reach a few such
interleavings a minute and cannot repeat them. The core has no threads, clock or I/O of its own, so the whole cluster can
run on one thread in virtual time, with the history checker as its judge.

## Design

- **Each seed enables a random subset** of faults and operations. With everything on, crashes interrupt the races that need time to develop.
- **Sizes are tiny** (flushes from 64 bytes, caches from 256 bytes, cleanup every 2 s), and there are at most 12 keys and 3 queues.
- **A client's timeout does not end its attempt.** The late response is still checked, which is how a delayed first attempt
  is seen to contradict its retry.
- **One assumption was built in,** and hid real bugs: the network dropped an attempt that would arrive after the deduplication
  window. See [simulating-late-requests.md](simulating-late-requests.md).
- The first version passed 5,000 seeds, but its counters showed thin spots: 3 `SUPERSEDED` replies in 500 seeds. It gained
  concurrent writes, short `timeout_ms`, lasting splits, crashes and pauses at a store write, stalls of one loop, corrupt
  reads, and delays that spare heartbeats (otherwise roots move before a slow call between two owners can race with anything).

100,000 seeds took 7.9 minutes on 20 threads of a busy machine, 67 ms of CPU each.

## Bugs found in the core

A seed reproduces only with the code of its time, because any change shifts the random draws.

| Seeds | Interleaving | Fix |
|---|---|---|
| 5913, 16816, 33714, 33897 | A streamed write is applied. Its retry opens a stream at once, and that server pauses for 600 s. The timeout of a stream restarts at its end, the request record has expired by then, and the reply is `FENCED`, `not_applied`, for a write that readers have seen. A slow upload does the same without a pause, and under a live lease the equal `sequence` would have let it apply again | 5da04b3: such a refusal is `OUTCOME_UNKNOWN`, and an equal sequence is refused. `SlowUploadTest` |
| 69064, 107973, 135169 | Connections fail and views flap. A forwards to B and B back to A. Each hop repeats a forward whose connection failed, while the first copy lives on, and a retired root resets the hop count. One acquire became 73,900 forwards in 11 s, and the loops missed deadlines | 4462c12: only the first server repeats a forward that may have arrived. The same seed then has at most 23 forwards of a request. A new invariant (300 a second) fails 2 of 15,000 seeds without the fix, and none with it |
| 689, and 7 more in 5,000 | `get_cluster_status` waited 2 s for a silent peer, whatever its `timeout_ms` | 6e51f07 |
| 10751, 13991, 25949, 34350 | An empty partition counted removed messages in its ready index as a surplus, and a sibling sent its waiting consumer there | f8d1ed3 |
| 34, and 10 more in 300 | With a tiny flush threshold a root's own references exceeded it, so an idle cluster wrote and deleted empty segments forever | 49b62ac |

For the first, it was tempting to call a stream that *ends* after the window a late arrival, and have the network drop
it. A user counts the window from when the retry starts, so the server changed and the simulation did not.

No seed showed a lost or duplicated message, overlapping leases, a stale read or a dangling reference.

| Core | Seeds | Failures |
|---|---|---|
| 6e51f07 | 1 to 40,000 | 9: the streamed write, the hint, and one fault of the simulation |
| 5da04b3 | 40,001 to 140,000 | 3: the multiplying forwards |
| 4462c12 | 1 to 15,000, and 140,001 to 150,000 | 0 |

## Faults of the simulation itself

- Seed 234: a false positive of the checker; see [history-checker.md](history-checker.md).
- Seed 1119: after a 600 s pause a streamed read had to end within 1 s, although streams have no deadline and the simulated
  reader itself stalls for up to 3 s. A stream then got its 300 s again after a pause, and now gets 300 s of running time
  in total; see [review.md](../measurements/review.md). Other calls still get 1 s.
- Seed 10179: a process that was killed in the middle of a task both reset a connection and answered on it.

## The rebuilt core

A seed took 565 ms of CPU (700 seeds, compilation included), and a few seeds took most of it. The later rows are thread CPU time
on a busy machine, so they compare only with each other.

| Change | Mean | Median | Slowest |
|---|---|---|---|
| None (700 seeds; the mean and the median are of the first 570) | 258 ms | 119 ms | 49 s |
| The check for dangling references caches decoded segments (4,105 seeds) | 198 ms | 81 ms | 54 s |
| The two compaction fixes below, measured together (4,566 seeds) | 144 ms | 75 ms | 12 s |

The check still takes a quarter of the profile. The expensive seeds were bugs:

| Seed | Interleaving | Fix |
|---|---|---|
| 328 | 54,400 flushes for 6,231 commands. A root's references exceeded the flush threshold, and each flush caused a commit. The rewrite had lost the fix of 49b62ac | A flush needs a quarter of the root to be inline data |
| 1259 | Frequent crashes, and so many segment reads that the run exceeded its event limit. A change of owner discards a merge, and the next one has more layers | A merge takes at most the 16 newest layers |
| 369 | A replaced owner of a shard gets an `ack` with `next` for a queue that it never saw, and divides by a partition count of 0 | `UnknownQueueTest` |
| 3813 | A fault of the checker: an unknown `ack` had an expired and a current receipt of one message, and only the first was kept | `MessageChecksTest` |
| 3088 | A fault of the simulation: the commands of one `configure` for 28 partitions counted as forwards of one request | The limit applies to each request and root |

## Planted bugs

The first failing seeds at d631c74. A patch has only the lines that it changes, so an edit nearby does not break it, and CI
checks that each applies. Three need more than the 400 seeds that CI runs.

| Patch | First seed | Caught as |
|---|---|---|
| `ack-on-partition` | 83 | STALE_TOKEN |
| `admit-any-peer` | 3 | UNEXPLAINED_EFFECT |
| `ambiguous-is-not-applied` | 20 | UNEXPLAINED_EFFECT |
| `apply-after-deadline` | 164 | UNEXPLAINED_EFFECT |
| `blocked-key-not-watched` | 2 | No progress |
| `claim-denied-without-commit` | 433 | OVERLAPPING_LEASES |
| `claim-first` | 2 | TOKEN_REUSED |
| `close-before-drained` | 4 | MESSAGE_LOST |
| `complete-ignores-token` | 1 | STALE_TOKEN |
| `damaged-read-not-repeated` | 2 | Logged error |
| `delay-beyond-window` | 27 | APPLIED_TWICE |
| `drop-early` | 118 | COMPLETED_TWICE |
| `eviction-drops-counters` | 5 | Partition invariant |
| `exception-keeps-root` | 134 | TOKEN_REUSED |
| `fence-any-other-token` | 1 | FENCED_WHILE_VALID |
| `fence-by-local-clock` | 12 | FENCED_WHILE_VALID |
| `first-412-is-not-applied` | 126 | MESSAGE_LOST |
| `flush-drops-tombstones` | 2 | Dangling reference |
| `gc-by-local-clock` | 1 | Dangling reference |
| `gc-ignores-token` | 107 | Dangling reference |
| `horizon-not-loaded` | 12 | UNEXPLAINED_EFFECT |
| `late-forward` | 97 | UNEXPLAINED_EFFECT |
| `late-write-refused` | 329 | UNEXPLAINED_EFFECT |
| `merge-drops-tombstones` | 4 | Exception |
| `next-without-precondition` | 10 | Audit |
| `no-block-checksum` | 33 | Exception |
| `no-consult` | 3 | UNEXPLAINED_EFFECT |
| `no-horizon` | 2 | APPLIED_TWICE |
| `no-numbers` | 2 | TOKEN_REUSED |
| `no-payload-checksum` | 46 | WRONG_CONTENT |
| `no-rebase` | 7 | FENCED_WHILE_VALID |
| `no-revision` | 16 | OVERLAPPING_LEASES |
| `no-tombstone` | 2 | Exception |
| `open-claim-denied` | 348 | OVERLAPPING_LEASES |
| `predicted-tag-is-proof` | 1 | FENCED_WHILE_VALID |
| `purge-present-span` | 848 | MESSAGE_LOST |
| `reapply-old-epoch` | 94 | Dangling reference |
| `rebase-at-get-send` | 1 | FENCED_WHILE_VALID |
| `relay-before-commit` | 110 | UNEXPLAINED_EFFECT |
| `remove-first` | 19 | No progress |
| `renew-shortens` | 1 | FENCED_WHILE_VALID |
| `replay-stored-validity` | 1 | STALE_TOKEN |
| `reply-without-cas` | 13 | STALE_READ |
| `revoke-frees-key` | 26 | OVERLAPPING_LEASES |
| `rollback-alarm-not-read` | 25 | Rollback check |
| `rollback-by-stale-read` | 6 | Logged error |
| `rollback-commit-before-check` | 25 | Rollback check |
| `rollback-deletes` | 25 | Rollback check |
| `rollback-idle-peer` | 275 | Rollback check |
| `rollback-ignores-silence` | 250 | Rollback check |
| `rollback-marker-ignored` | 400 | Rollback check |
| `route-by-present-count` | 41 | APPLIED_TWICE |
| `second-unordered-write` | 1 | VERSION_ORDER |
| `space-map-not-stored` | 1 | Dangling reference |
| `span-without-closing` | 422 | Partition invariant |
| `span-without-version` | 14 | Partition invariant |
| `unguarded-removal` | 3 | No progress |
| `unordered-reservations` | 57 | OVERLAPPING_LEASES |
| `unordered-writes` | 1 | VERSION_ORDER |
| `unrecorded-redirect` | 41 | APPLIED_TWICE |
| `unrecorded-refusal` | 16 | UNEXPLAINED_EFFECT |
| `windowed-follow-ups` | 3 | TOKEN_REUSED |
| `write-ignores-token` | 1 | STALE_TOKEN |

- Five new patches survived the first 400 seeds, or were stopped before a failure. `eviction-drops-counters` and the two `span-` patches harm
  a client only after further coincidences, so `PartitionInvariants` now checks each commit. `next-without-precondition` only delays a
  message, so the audit provokes it. For `claim-denied-without-commit`, a fifth of the consumers now hold tasks for longer than a key
  waits before it verifies a claim.
- `purge-present-span` has the least margin: a queue must grow and get a message between two attempts of one purge.
- Two variants needed translation. `claim-first` replies after the key's CAS without waiting for the partition's, which is
  the flaw of claiming first. `delay-beyond-window` shortens the records' retention instead of lengthening the delay.
- `reapply-old-epoch` is rare too: a sweep must list an object between its staging and its publication.
- In a first run `fence-by-local-clock` was "caught" as a missed deadline, probably the unfixed `get_cluster_status` bug,
  reached through shifted draws. Plant bugs only in a core that passes, and read the reason.
- `TaskCrashTest` alone fails all 24 cases with `remove-first` or `no-numbers`, and 8 with `windowed-follow-ups`.

## Long runs

Seeds 1 to 102,000 passed at 0fa5963 and again at 8c323f1, after the last change to the core, in about 4 minutes on six machines of 8 cores.

At d631c74, 2 of 8,052 seeds failed, at 204 ms of thread CPU time each on a busy machine.

- Seed 6053: an injected exception escaped while a closed root abandoned a key. That path no longer reads the clock, which it did not need.
- Seed 4115 is open: unreferenced objects, all of one epoch, remain at the audit's deadline after a long run with 1 KB segments and a
  402-byte cache. They may be the output of a merge that is still running; that has not been confirmed.

## Two seeds in 100,000

Both are from 668d27c2, and pass there with only their fix.

- **Seed 100073: a revoked lease was reported as valid.** A dequeue's first reply was withheld as late, the lease was revoked, and the retry waited 194 ms for its partition. The key answered with a validity of 0, which the
  partition added to its own send time. The client got 194 ms, all of it already past. The check for late replies normally withholds that, but it is lenient with a visibility below 500 ms. A key's 0 now stays 0.
- **Seed 13342: a loop fell a second behind.** A lossy link changed the view 837 times, and each change made every member of a closed group ask for its home to be loaded. Those commands stayed open, and each later change forwarded them all again:
  57,000 forwards in 6 s. A loop now keeps one such command for each root.
