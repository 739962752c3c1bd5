# The deterministic simulation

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
  in total; see [review.md](review.md). Other calls still get 1 s.
- Seed 10179: a process that was killed in the middle of a task both reset a connection and answered on it.

## Planted bugs

`simulation/plant-bugs` at 5da04b3. It also checks that each seed passes without its patch. 25 patches are the variants of
the design's models; `no-payload-checksum`, `no-revision`, `no-tombstone`, `predicted-tag-is-proof` and
`unordered-reservations` aim at this implementation. All are caught within the 400 seeds that CI runs.

| Patch | First seed | Caught as |
|---|---|---|
| `ack-on-partition` | 14 | STALE_TOKEN |
| `ambiguous-is-not-applied` | 65 | UNEXPLAINED_EFFECT |
| `claim-first` | 2 | OVERLAPPING_LEASES |
| `complete-ignores-token` | 2 | STALE_TOKEN |
| `delay-beyond-window` | 4 | UNEXPLAINED_EFFECT |
| `drop-early` | 75 | UNEXPLAINED_EFFECT |
| `fence-any-other-token` | 2 | FENCED_WHILE_VALID |
| `fence-by-local-clock` | 14 | FENCED_WHILE_VALID |
| `gc-by-local-clock` | 17 | Dangling reference |
| `gc-ignores-token` | 74 | Dangling reference |
| `no-consult` | 62 | COMPLETED_TWICE |
| `no-numbers` | 2 | TOKEN_REUSED |
| `no-payload-checksum` | 54 | WRONG_CONTENT |
| `no-rebase` | 3 | OVERLAPPING_LEASES |
| `no-revision` | 8 | OVERLAPPING_LEASES |
| `no-tombstone` | 1 | UNEXPLAINED_EFFECT |
| `predicted-tag-is-proof` | 8 | OVERLAPPING_LEASES |
| `reapply-old-epoch` | 315 | Dangling reference |
| `rebase-at-get-send` | 8 | OVERLAPPING_LEASES |
| `remove-first` | 13 | No progress |
| `renew-shortens` | 3 | FENCED_WHILE_VALID |
| `replay-stored-validity` | 2 | OVERLAPPING_LEASES |
| `reply-without-cas` | 3 | STALE_READ |
| `revoke-frees-key` | 27 | OVERLAPPING_LEASES |
| `unguarded-removal` | 15 | No progress |
| `unordered-reservations` | 13 | FENCED_WHILE_VALID |
| `unordered-writes` | 1 | VERSION_ORDER |
| `unrecorded-refusal` | 2 | UNEXPLAINED_EFFECT |
| `windowed-follow-ups` | 25 | APPLIED_TWICE |
| `write-ignores-token` | 1 | STALE_READ |

- Two variants needed translation. `claim-first` replies after the key's CAS without waiting for the partition's, which is
  the flaw of claiming first. `delay-beyond-window` shortens the records' retention instead of lengthening the delay.
- `reapply-old-epoch` has the least margin: a sweep must list an object between its staging and its publication.
- In a first run `fence-by-local-clock` was "caught" as a missed deadline, probably the unfixed `get_cluster_status` bug,
  reached through shifted draws. Plant bugs only in a core that passes, and read the reason.
- `TaskCrashTest` alone fails all 24 cases with `remove-first` or `no-numbers`, and 8 with `windowed-follow-ups`.

## Long runs

Seeds 1 to 102,000 passed at 0fa5963 and again at 8c323f1, after the last change to the core, in about 4 minutes on six machines of 8 cores.
