# The task protocol, and where it departs from the first design

- Date: 2027-01-08
- Summary: The steps of a task across its key and its partition, and five changes to the first design.

The order of the steps is unchanged: acquire the key, claim the task, complete on the key, hand over, relay. Five details
changed, each to remove a special case or a wait.

## Every end of a task's lease leaves a result

The first design kept a record on the key only for a completion. A nack then needed a second CAS on the partition, and its
delay could be lost between the two. Now a completion, a nack, a plain release and an expiry all store a `TaskResult`, and one
hand-over path carries them. A result that is not a completion applies only to the delivery with its token.

## Purge needs no call to the key

A task leaves the in-flight status only on a confirmed answer from its key. So a task that is queued or dead cannot have a
completion, and purge and dead-lettering are local to the partition. Purge skips in-flight tasks.

## An unclaimed lease is superseded

If a partition's owner dies between acquire and claim, the key is held by a token that no client knows, for the whole
visibility time. At peak that is about 270 tasks for each failover. Letting the next attempt adopt the lease was the first idea, and is
wrong: the first attempt's late "abandon" would end a lease that a worker then holds. Instead each attempt has a reservation
(the sequence number of the owner's first commit, then a counter), and a later reservation for the same task gets a new token
at once if the partition shows that the held token was never claimed. The root's epoch cannot serve as the term, because
cleanup raises it tentatively, before any CAS has confirmed it.

## The acquire overlaps the enqueue's commit

When a consumer is already waiting, the key is acquired while the task is still tentative. If that CAS is lost, the sequence number
can go to a different task. So a result names its key as well as its task, and the partition compares both. Without that, the
expiry of such an abandoned lease could have ended another task's delivery that happened to have the same token.

## One relay counter, not one for each destination

A destination was to accept only the next number, which needs a counter for each destination in the source. A relay always
starts at the source's oldest pending entry for that destination and leaves none out, so "accept what is above the mark" is
just as exact, with one counter for the whole partition.

Payloads are copied, not referenced: a reference would make one root's garbage collection depend on another root.
