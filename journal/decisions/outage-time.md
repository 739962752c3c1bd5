# Time during an outage

- Date: 2027-01-08
- Summary: A root's clock stops while no server can commit, so that a store outage expires no lease.

The stopped clock is still in use. [One rule](expiry-rule.md) has since replaced the grace periods that this entry describes.

A store outage of 20 s killed 16 of 30 long jobs. The servers kept their roots in memory, expired the leases on time, and committed those
expiries when the store came back. `OutageTest` runs a lease, a task and a plain message through each kind of outage; 31 of its first 38 cases
failed. Two were wrong answers: after an outage longer than the records' retention, a retried dequeue took another message, and a
retried completion was refused.

| Option | Result |
|---|---|
| Let a renewal revive an expired lease whose token is still the newest | Not built. A task's expiry has already used an attempt, and a waiter takes the key in the same commit. It is now the planted bug `resume-after-expiry` |
| A paused process clock in the heartbeats and in each root | Not built. A server of 0.2.0 would read it as monotonic time and expire leases early, so it would need a feature level |
| Move the deadlines in the expiry index | Not built. The next owner would not know, and request records would still expire |
| **Stop each loop's clock, and subtract the outage when a root is loaded** | Chosen. Nothing stored changes, and every error makes an expiry later |

One shared clock that the control loop stops and restarts would be unsafe: a restart that is published late moves it forward under a loop that has
just reported a validity. Each loop therefore has its own `ServiceClock`.

## Whose outage

A server that is cut off sees the same silence as one whose store is down. If it subtracted that time, every lease that it took back would last
longer by the length of its isolation. A new process has the opposite problem: it has seen no outage, and would expire everything that its peers
preserved. Heartbeats carry each server's latest period without commits, and the outage is their intersection. The time before a process joined is such a
period, so a total crash needs no rule of its own. Adopting the later of two starts would shrink the period by the network delay in each exchange; only the end is merged.

## What the tests found

| Finding | Rule |
|---|---|
| An outage is noticed after 1.2 s, when a lease of 0.9 s may have expired in the tentative root | The root is discarded and loaded again. The seeds use TTLs from 1.5 s, and 800 of them missed the removal of this rule; a directed test finds it |
| A store that answers reads but no writes never counted as silent | The monitor follows writes separately |
| Seeds 379 and 597: the store was back, but one root's write waited 3 s more for its timeout. The renewal behind it could not be confirmed within the grace period | A root whose load or commit takes over 1 s delays its own expiries (`CommitStalls`). That also covers one endpoint of several |
| The same seeds: the first server to see the store again took every root for 0.2 s, because the others were "silent while a peer is answered" | A peer must have been answered for 1 s |

A pause of every server gives the grace period, but does not stop the clocks. A paused server cannot tell whether its peers were paused too.

The history checker needed little: a resumption after another grant was already a stale token. It missed a resumption after `FENCED` once the
refusal had been checked and dropped, which is now `RESUMED_AFTER_FENCING`.

## Real servers

Three servers of 2 cores, the store and the bench on one 8-core virtual machine, at `--scale 0.125`, on d6d8bf9 and 0aecb38. No run interrupted a job or violated a promise.

| Workload | Figure, s | `packed` | `objects` |
|---|---|---|---|
| A store outage of 25 s, with a TTL of 15 s; three runs | Unhealthy after its end | 1.8, 2.2, 1.9 | 5.1, 6.9, 12.1 (with 7% of steal time) |
| Three total crashes; one run | Recovery | 9.5, 9.5, 9.6 | 12.1, 9.1, 9.1 |

The total crashes were shorter than the TTL, so only `OutageTest` shows a resumption after one. A lease below 1.5 s can still expire when a single root's commit is stuck.

## A root that moves while only its writes fail

Seed 303038 of 1b71cdd interrupted a job, as did 58944 and 74051 of a1e116a. Only the writes of roots failed, so there was no outage, and a root moved meanwhile.
`CommitStalls` lives in the old owner's memory: the new owner found the lease overdue, and expired it before its own first write could stall. No answer was wrong.

| Option | Result |
|---|---|
| Discard the expiries of every stalled write | Not built. Nothing would expire on a store whose writes all take over 1 s |
| Expire nothing until the new owner's first write succeeds | Not built. A root can move just after the fault, while the old owner's write still waits for its timeout |
| A grace period after every load | Not built. An acquire that does not wait would be refused on an uncached key whose lease ended hours ago |
| The full 3 s after a change of owner | Not built. With the time to detect a crash, work would be over 3 s late |
| **1 s after the first load of a root that moved in the last 3 s** | Chosen. If a write of that second stalls, every deadline waits for it and for 3 s more |

The directed test hands a server over during the fault, 200 ms before its end and 50 ms after it: all 18 cases failed before the change. With it, 6,000 runs of
this fault with a random crash, hand-over or added server interrupted no job. The cost is that a dead holder keeps a moved key for up to 1 s more. In 240 runs
that stopped a server just before a deadline, a polling client got the key at most 1.3 s late after a crash, and 1.9 s after a pause. All of these ran on the virtual clock.
A holder whose next renewal takes over 1 s to reach a new owner that can write still loses an overdue lease.
