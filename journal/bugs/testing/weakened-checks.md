# Checks that had been weakened, or had exemptions

- Date: 2027-01-09

A model listed these by reading the history of the tests. Each stricter check has a forged history that it must reject.

| Check | Excused before | Now |
|---|---|---|
| Audit, replays | Dequeues and acks never had `first_attempt`, so the unrecorded replies were not reached | They mix both kinds of ID, with and without it |
| Audit, store outages | An empty dequeue or `next` | Nothing |
| Audit, unseen attempts | Each unknown dequeue excused `max_messages` attempts at any time, even the `next` of a fenced completion | Each attempt is matched to a concurrent call with a lost reply and a free position in its batch |
| Both checkers, lost messages | Any possible purge after the enqueue | Not a purge that the message was delivered after |
| Checker, lost follow-ups and unique IDs | Membership of any group; the deletion of any other message | A possible cancel of that group; a deletion that can have named the message |
| Checker, refused but applied | Not checked | Owners in lease reads, and unseen attempts as in the audit |
| Checker, empty dequeues | Not checked | None while a plain message is ready |
| Outage run | Any empty retry of its dequeue | Only one that ends after the visibility |
| Simulation's log | Every error without an exception, under frequent damage | Only reports of corrupted objects |

They found [unrecorded hints](../requests/unrecorded-hint.md) and [messages behind an ended call](../queues/empty-dequeue-behind-ended-call.md).

## The checks of dequeues

The checker's two new checks of dequeues were off at first. Of seeds 1 to 1,200 at commit 13f80577, four failed them. The server was wrong in each:

| Seeds | Bug |
|---|---|
| 248, 1104 | [A dequeue is empty for 5 s after a failed read](../queues/empty-dequeue-after-failed-read.md) |
| 135 | [An ordered queue at its limit of key locks answers as empty](../queues/empty-dequeue-at-lock-limit.md) |
| 791 | [A successful dequeue uses the attempt of a task that it omits](../queues/omitted-delivery-uses-attempt.md) |
| None; from an earlier trace | [A dequeue is empty while an open call has a plain message](../queues/empty-dequeue-behind-open-batch.md) |

These answers are fixed, and both checks always run.

## Unchanged

The outage run keeps its second dequeue. The record of a dequeue is final, and its retry omits deliveries that have ended, so that empty reply is correct.

## Clients and benchmarks

A model that wrote none of these changes judged the last three rows by reading.

| Change after a failure | Result |
|---|---|
| `InheritedRootsTest` sent its clients only to the survivor (d28eecb) | Undone; the test passes |
| A simulated client skips a server that refuses connections (aefc696) | The old test was wrong, because the libraries do so too |
| The capacity benchmark ends grants independently, and waits out refusals (f804f5e, d77b228, 5c79e7d) | The first works around the open stall of inherited roots, which has its own expected failure. The refusals are [fixed](../requests/request-records-refuse-new-work.md), except for the rate that the heap limits |
| The benchmark only reports `fifo_violations` | Kept: it compares clients' send times, which a busy machine distorts. `WaiterFailoverTest` and the audit fail on a wrong order, but not at that scale. One run of `hot-lease.json` at a tenth of its size had none |
