# Review of the fault tests, the adapters and first use

- Date: 2027-01-08
- Summary: A model's review of changed fault tests, the S3 adapter, the transports and first use.

A fault test that is changed after it fails can stop testing its fault. This review, by a model that wrote none of the
tests, compared each changed test with its scenario. It also read the S3 adapter, the transports and the clients' retry layers.

## Changed fault tests

| Test | The change | Verdict | Now |
|---|---|---|---|
| `ExitStatusTest` | A scripted server instead of a frozen store | Exact for the mapping, but weaker: nothing showed that a real unknown outcome gives 86 | `CliCommandsTest` drops the store's replies, expects 86, repeats with the printed ID, and counts one message |
| `OutageScenarioTest` | Paced keys and an absolute store budget | Sound: unpaced clients made the budget follow the machine. But the outage's budget over 5 s could hide a spike every 5 s | The last window must meet the healthy budget, 1.2 instead of 1.5 times the required writes |
| `OutageScenarioTest` | Throughput instead of latency | Weaker: pacing hides any cycle below 1 s, several times the normal one | It also waits until the mean latency is below 1.5 times that before the outage |
| `overloadedQueueKeeps...` | The store slows in steps | As strict. Both the acknowledged and the refused set must be non-empty, and a server exits if its heap runs out | Unchanged |
| `oldReceiptCannot...`, `slowJobIsNot...` | An empty dequeue is repeated | Weaker: a consumer that was never woken for the redelivery passed on its next poll | The final redelivery gets one dequeue. Elsewhere, the attempt number must show that each empty response was an expired delivery |
| `interruptedAcquisitions...` | The interrupt's delay follows the latency | Better than a fixed range, but one interrupt in 1,000 passed, even one before the request was sent | At least 250 grants must have an interrupted caller, and at least 40 a handle |
| `cleanupKeepsCheckpoint...` | Waits until its write rule is installed | As strict. It removes a race in the test's setup | Unchanged |

## A wrong answer in the Java client and the CLI

After `Unknown` or status 86, the documented remedy is a repeat with the same request ID. If the outage was still on, that repeat
ended as `Refused` or 85, "not applied", although the first call might have been applied. A caller that believed it and used a new
ID would enqueue twice. The Python client already handled this. `RetryingCall` now treats a caller's ID without `first_attempt` as
an earlier unknown attempt. `RetryTest` failed before the change.

## The S3 adapter and the transports

No defect was found in the status mapping, paging, bulk-delete results, non-MD5 tags, connection reuse after errors, or resends.
The S3 documentation of conditional writes and checksums was read again; nothing was run against Amazon S3.

A wrong guess: the SDK's guide says that reloading a credentials file needs `ProfileFileSupplier`, which the adapter does not
pass. With this SDK version, the default chain returned a rewritten file's key 2.5 s later, with or without it.

## Java's 50 MB transfers

The guess was gRPC's flow control. Variants ran alternately, 9 times each after 3 warm-up rounds, with the client, two
servers and the store on 4 cores of a busy machine.

| Transfer | Median ms | Range |
|---|---|---|
| Upload, curl | 231 | 184 to 346 |
| Upload, Java | 357 | 294 to 407 |
| with an on-ready threshold of 2 MiB | 331 | 289 to 387 |
| with a server window of 4 MiB | 318 | 275 to 401 |
| with both | 309 | 274 to 385 |
| Download, discarded, curl | 134 | 110 to 178 |
| Download, discarded, Java (18 runs) | 235 | 158 to 335 |
| with a server on-ready threshold of 2 MiB (18 runs) | 236 | 153 to 302 |
| Download to a file, curl | 162 | 132 to 214 |
| Download to a file, Java, with fsync | 284 | 210 to 352 |
| The client's SHA-256 of the file alone | 68 | 54 to 93 |

Over half of the gap is the SHA-256 that Java computes and curl does not. Nothing was changed: the upload gains lie within the
ranges, and both settings put more data in front of a ping on a slow link. Prefetching failed with "Queue full", because
`BlockingClientCall` buffers only the message that it has requested.

## First use

A two-stage Python pipeline, with a retried task and a dead letter, gave the correct sum on its first run from a fresh clone.
The documentation did not say how to tell that a pipeline has finished, that `get_status` raises for an unused queue, that
`configure` resets omitted limits, or how to use the client without a package index. It now does.

## Stored buckets

The buckets are ZIP files of about 65 KB, because a two-chunk value compresses well. They do not age: leases and request records
run on logical clocks, and the delayed message is written and read with the wall clock set to 2100. The task result and the
outgoing follow-ups are kept in the bucket by dropping the writes of their next step. `members` is left out, so that a restored
server contacts no old port.

## Three corrections to the fault tests

A model that did not write them checked whether each old test was wrong, and whether its replacement is as strict.

| Correction | Was the old test wrong? | Can the new one miss a violation? |
|---|---|---|
| 9d1814c: an unknown `complete` of a task whose history was dropped | Yes. A history is dropped only after a confirmed ack, so the late request cannot be what removed the task | No. It now counts as not applied, so any effect contradicts it. New cases in `MessageChecksTest` detect its follow-up, its checkpoint and a success response, with and without dropped history |
| 808fa98: a stream gets 300 s again after a pause | Yes. It allowed 1 s after a pause, while the simulated client stalls for up to 3 s | Yes: a pause of 1 ms raised the limit from 302 s to 602 s. The deadline now moves only by the duration of the pause. `ServerProcessTest` checks both bounds |
| 5da04b3: a killed process does not respond | Yes. One attempt ended twice, with a reset and a response, which no connection can do | No. A response sent before the kill is still delivered and checked, and the check for a second response precedes the suppression (`ServerProcessTest`) |

`HistoryRecorder.endDownload` had no caller and was deleted, because both users already verify streamed reads. The simulation
records all received bytes, and the checker hashes them. In the load generator the client hashes them, does not retry a mismatch,
and `Session` reports the `DATA_CORRUPTED` as `WRONG_CONTENT`. In both, the checker compares the header's digest with the write's.

`docs/api.md` agrees with `KeyRules` that an equal `sequence` is `SUPERSEDED`.

All 30 planted bugs apply and compile. Four were run again, and are caught within 400 seeds: `complete-ignores-token` (seed 2),
`no-consult` (143), `reapply-old-epoch` (170) and `no-payload-checksum` (54). The last now fails first on a protobuf parse error
instead of `WRONG_CONTENT`, so that seed is no evidence for the digest check; `detectsWrongValueAndWrongChecksum` is.

A second reading of the pause deadline added two cases to `ServerProcessTest`, and both pass: overlapping pauses count once, and a
unary call's deadline moves only to the end of a pause.

## Defects found by reading the clients and the start-up

No fault run had shown any of these, because each needs an operator's mistake, a second thread, a changing file or a damaged object.

| Defect | Effect | Now |
|---|---|---|
| Nothing compared the servers' `--store-endpoint` lists | Repeated fencing tokens | Refused at start-up; see [store-routing.md](../decisions/store-routing.md) |
| Python's `is_valid` stayed true while `complete` or `write_state_and_release` was in flight, and after an interrupt of either | Two clients believed that they held a key | False from the send; only a refusal restores it |
| `TOO_LARGE`, and in Java `INVALID_ARGUMENT`, settled an unknown attempt | An applied upload was reported as refused if its file changed before the retry | The outcome stays unknown |
| The Java, Python and CLI workers exited on `DATA_CORRUPTED` | A partition reports a damaged item to one consumer each second, so it would end all of them | They log it and continue |

The standby connection, the root loader's repeated read, the reservation of a free key, the peer protocol's shared read array and the
prompt repeat of stale reads were read for wrong answers, lost data and hangs. None was found. Three delays were reported: the standby
gets no ping, a waiter with no wait left is deferred behind its own reservation, and an ejected endpoint ranks equal to a restarted one.
The last two are fixed. The rate limit on pollers' refusals ignored a call's deadline when it was reviewed, so a short `timeout_ms` could
turn a confirmed `LEASE_HELD` into `OUTCOME_UNKNOWN`.

## Ports in tests

`Ports`, `DevCluster` and `StoreProcess` each chose ports in their own way. All now use `Ports`, whose reservation is a bound TCP socket
that does not listen.

A first version let the kernel choose a port, and then bound its neighbours. It passed, and half an hour later failed 7 Python tests.
Linux gives outgoing connections the even ephemeral ports, so a busy machine has no two consecutive free ones. After 40,000 short
connections in a private network namespace, 100 of 100 reservations of three ports failed. With random ports below that range, none did.

## The features of 0.3.0, read together

Groups, single messages, priorities, order, limits, key policies and the new expiry rule were written in parallel. A model that wrote none of them read
every change to the product since afeb95f, and looked for defects where two of them meet. No seed had shown any of the first four. Each of their tests failed in both layouts before its fix.

| Features | Defect | Fix | Test |
|---|---|---|---|
| Groups and purge | The dead count was only limited to the stored count, so after a purge a running task counted as dead, and not as pending | A purge clears the dead count | `purgeOfADeadLetter...` |
| `ordered_by_key` and delays | At the lock limit no run was taken from any lane. One due plain message then blocked the delayed tasks behind it, which held all locks. The queue stopped permanently | Such a run moves to the fresh lane | `delayedPlainMessage...` |
| `max_in_flight` and unavailable keys | A task whose acquisition failed kept its quota for the 1 s until its next attempt, and then went first again. As many such tasks as the limit stopped the queue | The quota is free during that second | `taskWithAnUnavailableKey...` |
| `max_in_flight` and recovery | Quotas are ordered by partition 0's term. After a rollback of that root alone, a retired partition refused every quota, so no partition got one | The term includes the generation's floor | `quotaFromBeforeARecovery...` |
| The expiry rule and abandoned commits | A commit that was never repeated left the server's stall open. A root that had already committed after its deadline requested no further commit, so on a quiet server the deadline waited indefinitely | After a stall of 1 s the root commits again | See [expiry-rule.md](../decisions/expiry-rule.md) |

Exempting the delayed lane from the lock limit would have been shorter. But that lane can hold any number of tasks from before the setting, and each can add a lock.

A wrong guess: the first test of the recovery passed without the fix, because the stored quota stays valid until the queue's version changes. The test now changes it.

These were followed through the code and found correct: tallies under moves, deletions, redrives and withdrawn claims; holds across a change of owner; the name index against expiry and
re-acquisition; history against blob cleanup and a change of layout; and what is stored or sent below feature level 2.

### Not settled

Each comes from reading, and none was reproduced.

| Suspicion | Effect |
|---|---|
| A cancelled group ends after 14 idle days even while another open group's follow-ups name it | Those follow-ups are later delivered, and not removed |
| After a rollback that loses a group's home but not a member, the group is created again under its name | The member keeps the old tally until its next report, so the new group misses the messages of that first commit |
| An evacuation stops at its first unreadable source, which can be an object whose rows have all died since the scan | Space is freed later than it could be |
| `backup` does not salvage a root whose inline value is damaged | It fails until a server has committed that root |
| A retired partition of an ordered queue keeps late follow-ups while its outbox is full | Until they move, they can be delivered out of order with their key's tasks in partition 0 |
| An acquisition that times out uses its quota for 4 s in every 5 | With `max_in_flight` 1, one unreachable key leaves the other tasks a fifth of the time, and several can leave none |
