# Runs on other stores, and the bills of two fleets

- Date: 2027-01-10
- Summary: The audit on Ceph, Azurite, MinIO and a simulated directory bucket; the peak on Ceph with kills; requests and bills for 300 and 30,000 workers.

## The audit

Each run had mixed faults with seed 1, for 120 s unless it says otherwise, and correct wall clocks. Two to four ran at once on seven cores. Every run is listed.

| Store | Layout | Calls | Faults | Result |
|---|---|--:|--:|---|
| Ceph 20.2.4, also killed | `packed` | 19,829 | 19 | Passed |
| | `objects` | 23,130 | 18 | Passed |
| MinIO 2025-01-20, also killed | `packed` | 27,080 | 23 | Passed |
| | `objects` | 24,221 | 22 | Passed |
| Azurite 3.35.0, never killed | `packed`, with a restore | 23,788 | 15 | **Failed:** 8 violations; see below |
| | `packed` | 24,466 | 15 | Passed |
| | `objects` | 16,329 | 15 | Passed |
| | `packed`, 200 s with a restore | 48,518 | 30 | Passed |
| The simulator's directory bucket | `packed`, with a restore | | | **Hung** in the restore: [a bug, now fixed](../decisions/s3-express.md) |
| | `objects`, before that fix | 32,819 | 16 | Passed |
| | `packed`, 200 s with a restore | 60,560 | 30 | Passed |

**The failed run on Azurite** reported six messages that were not delivered, and two groups that never ended. I had put a restore, for which the audit's manual takes 240 s, into a run of 120 s.
With the faults around it, no call succeeded for 88 s, until 53 s after the load's end, although the faults must end before it. The audit's drain gives up after 90 s, and did so within seconds of the servers' return.
Both groups then still counted pending or dead messages, and one was making progress. So the history shows no loss, but it cannot show the delivery either: the store was in memory and is gone. No limit or check was changed for the later runs. [Repeats with such a gap](../bugs/testing/audit-drains-during-a-restore.md) found the cause in the audit.

## The peak on Ceph

Ceph 20.2.4 from Debian unstable had one monitor, one OSD on a file, and one gateway. It shared seven cores with three servers of two loops, and with the generator. `testing/ceph/run` repeats this. Each row is one run of 60 s.
No run had a violation, a failed call or an interrupted job.

| Layout and scale | Faults | Cycles/s | Wait p50 / p99, ms | Delivery p99, ms | Writes/s | Reads/s | Lost leases | Checked events |
|---|---|--:|---|--:|--:|--:|--:|--:|
| `packed`, 0.1 | None | 804 | 73 / 294 | 1,669 | 306 | 193 | 0 | 1,555,847 |
| `packed`, 0.1 | A server killed for 5 s; all of Ceph killed, and back after 12 s | 798 | 138 / 13,148 | 14,230 | 225 | 257 | 85 | 1,559,249 |
| `objects`, 0.01 | None | 80 | 120 / 211 | 388 | 777 | 204 | 0 | 165,111 |
| `objects`, 0.01 | The same; back after 16 s | 79 | 114 / 17,842 | 18,940 | 681 | 194 | 10 | 162,935 |

A holder renews its 15 s lease every 5 s, so an outage of over 10 s can outlast what it has confirmed. That probably explains the lost leases; I did not trace them. I did not search for the highest rate.
SIGKILL leaves the page cache intact, so this shows Ceph's recovery, and not that it survives a power loss.

## Bills

`peak.json` without its hot lease and with a small preload, on the `s3-standard` profile with the file's faults, and three servers. "45 s" replaces the jobs' durations and has no state reads; "idle" has no tasks. Each is one run of 30 to 60 s.

| Workers | Load | Layout | Cycles/s | Writes/s | Reads/s | $ an hour | Server cores |
|--:|---|---|--:|--:|--:|--:|--:|
| 300 | Idle | `packed` | 0 | 17 | 18 | 0.33 | 0.15 |
| 300 | 45 s | `packed` | 6.0 | 126 | 113 | 2.46 | 0.45 |
| 300 | 45 s | `objects` | 5.9 | 173 | 93 | 3.31 | 0.48 |
| 300 | Peak | `packed` | 80 | 184 | 198 | 3.65 | 0.73 |
| 300 | Peak | `objects` | 80 | 553 | 218 | 10.31 | 0.88 |
| 30,000 | Idle | `packed` | 0 | 38 | 24 | 0.73 | 0.37 |
| 30,000 | 45 s | `packed` | 596 | 334 | 198 | 6.39 | 2.0 |

The manual's rows for 8,000 cycles/s are the fleet's $0.39 and $12.47 per million cycles in [where-the-time-goes.md](where-the-time-goes.md). Its row for 30,000 workers with long jobs in `objects` counts only 4,800 renewals a second.
A month is 122 hours of the peak and 608 idle ones.

**A small fleet is dear for its size.** A hundredth of the load costs a third as much in `packed`, because a call that finds no write to share starts its own. Polling alone costs 300 workers $240 a month.

**A first attempt was wrong.** Other programs starved the servers, waits rose to seconds, and larger batches made the peak of 300 workers cost $1.27 instead of $3.65. I had assumed that counts do not depend on the machine's load. I repeated the five busy rows.
The two idle rows are from that first attempt, and may be low.
