# Deliveries that reach nobody, and polls that outlive their reason

- Date: 2027-01-08
- Summary: A delivery that reaches no consumer uses no attempt.

## Dead letters without a delivery

With `max_attempts=1` and store writes stalled for 6 s, tasks became dead letters although every call succeeded. `UndeliveredAttemptTest` repeats that on the virtual
clock with 300 messages and 30 workers. On 7ed5091, 8 of its 14 stall cases lost 5 to 16 messages each. There were two causes.

1. `next` had its own timeout of 5 s, and any failure became an empty list. The client saw a success, so it never asked again.
2. Without `next`: the commit ended after the visibility timeout. The reply still had the delivery, and a client library drops one that has expired.

| Option | Verdict |
|---|---|
| After an unknown `next`, answer empty and let the frontend return the messages | Unsafe: a retry may have given them to the worker. It also depends on the frontend staying alive |
| **Report the call as unknown; the retry replays both parts** | Chosen. A retry's `next` that fails for any reason is unknown too, since an earlier attempt may have taken messages |
| Count an attempt only once the worker renews or writes | A message that crashes its worker at once would never become a dead letter |
| Lower `attempt` again for a delivery that was not sent | The number fences receipts and replays, so the old request would replay another consumer's delivery |
| **The owner remembers which claims no reply has contained, and stores `unsent_attempts` when such a delivery ends** | Chosen. No extra write. A reply that would be expired on arrival is not sent |

A partition answers a `next` that it cannot serve for lack of memory with an empty list. As a failure, it would have made every `ack` unknown on a full server.

The independent audit found a third cause. A server repeated a forward whose reply was lost, and the replay omitted the ended delivery. That was unknown only for a request
with `first_attempt`, which plain HTTP callers leave out; now it is for any.

What remains: a reply that is lost after it left, and a partition that is reloaded between the claim and its expiry, still use the attempt unless a retry arrives within the
visibility timeout. Storing the fact would cost a second write for each delivery.

The checker had treated every empty result as proving nothing. Only a first attempt's is unrecorded, so it now reports deliveries that follow any other.

## Empty dequeues

A short poll waited 400 ms for the coordinator, which is a race: after a restart, or with one slow write, it lost. The look-ahead also set free tasks aside and answered before
their keys had. Now partition 0 asks every partition, in rounds that all polls share, and a key that is set aside is first checked without a wait. Asking from each partition
directly was simpler, but costs the square of the partitions.

A lone consumer with 1.5 s of work had no dequeue in most 500 ms windows, so the coordinator took the queue for unused. Deliveries in flight now count as consumers.

## Polls on keys

A blocked task's 60 s poll was never cancelled, so each discarded root stayed in memory through its callbacks. Polls now belong to the root's scope, and to the key's lane.
Cancelling at a purge fixed only half of the blocked key: 60 queues that merely had no consumer still reserved it for 500 ms each. After one unused reservation, all other
watchers are now woken without one.
