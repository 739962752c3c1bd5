# The enqueues after a total crash

- Date: 2027-01-10
- Summary: Admission took an outage's backlog for a rate, and kept producers away from idle servers; without that, a total crash in `packed` takes 10 to 12 s in place of 16.

## Problem

A total crash at the peak took 16.1 s, against a limit of 12. I had blamed the rate at which admission accepts enqueues, and the log replay. Both guesses were wrong.

A patch logged each slow call's time before its last attempt, and in it. On one server of 4 cores at a third of the peak, completions were healthy from second 10, and the server had CPU time to spare.
Enqueues that started in seconds 10 to 15 spent 3.5 s in their clients, and then 0.2 s in their only attempt. In the first seconds of service a profile was flat, and the log replay was under 2% of it.

The cold server had refused much of the first burst. The delay of a refusal grows with the ratio of refused to admitted calls, so it reached 12 s.
Those calls kept their slots in windows that the congestion signal had shrunk, and new enqueues waited behind them.

## Options

Each figure is one crash, and is computed from the slow calls by an approximation of the bench's rule. The workload was shortened, with a tenth of its preload.

| Option | Recovery in `packed`, s | Verdict |
|---|---|---|
| Before, one server on a busy machine | 23 | |
| A delay of at most half the time since the flow's first refusal, there | 12.0 | Rejected, and not committed. `CpuOverloadTest` failed in 4 of 20 seeds, and fenced holders in two |
| Delays of at most 500 ms for 10 s after an outage. Three servers of 4 cores, quiet machine | 11.9 | |
| **That, and no congestion signal in those 10 s** | 12.2, 10.1 | Chosen. The second part's own gain is within the noise, but enqueues of second 8 waited 0.6 and 1.5 s in their clients, against 1.5 s |

A start counts as the end of an outage, and one that joins a running cluster does not. So a lasting overload is paced as before, from its tenth second at the latest.

## What remains

| Second after the kill, three servers | What happens | Cores of 12: compilers, the rest |
|--:|---|---|
| 0 to 1.8 | The fault, and the start of the JVMs | |
| 1.8 to 4.2 | The store probe, and the wait for a rollback's alarm. Each waiting call is refused about four times | 3.5, 2 to 8 |
| 4.2 to 5 | The servers admit each other | 4, 7 |
| 5 to 7 | Roots load, and renewals go first | 4, 7.5 |
| 7 to 10 | The backlog enters at 15,000 to 33,000 enqueues a second | 3, 8 |

All cores are busy from second 3, so starting the loads earlier would probably gain little. One of three crashes still missed the limit, by 0.2 s.

**`objects` took 22 s,** with the first part only. Its cold servers completed 3,300 to 7,800 cycles a second on all their cores until second 16.
Its store outage took 7.7 s. Enqueues were healthy after 5 s, and then state reads waited, probably for the limit on reads, which restarts at 1.2 times the healthy rate.
