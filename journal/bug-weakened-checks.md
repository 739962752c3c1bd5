# Checks that had been weakened, or had exemptions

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

They found [unrecorded hints](bug-unrecorded-hint.md) and [messages behind an ended call](bug-empty-dequeue-behind-ended-call.md).

## Still open

The checker's two new checks of dequeues are off by default, and need `-Dwayline.checkDequeues=true`. Of 1,000 further seeds, three had an empty dequeue beside a ready message, and one an attempt that no lost reply explained.
I read three traces:

| Trace | Reading |
|---|---|
| An open dequeue kept a batch for 8 s while it waited for a task's key | Other dequeues were empty although the batch had a plain message. Only ended calls' batches count as in transit |
| An ordered queue with a dead letter answered empty for 30 s beside two ready messages | Probably `KeyOrder.isFull`, which stops all new messages while memory is short; not confirmed |
| An attempt was unseen after several changes of owner | Unexplained; the server or the check can be wrong |

## Unchanged

The outage run keeps its second dequeue. The record of a dequeue is final, and its retry omits deliveries that have ended, so that empty reply is correct.
