# A successful dequeue uses the attempt of a task that it omits

A model found this with the simulation's check of unseen attempts, in seed 791 of commit 13f80577. The check is right.

The partition's owner committed a claim of several tasks, and crashed before its reply. The server that had forwarded the call sent it to the next owner, which replayed the record without the task whose lease had ended.
The client saw one successful call, and that task later came with attempt 2. With `max_attempts=1` it becomes a dead letter that no consumer has seen.

Only the owner's memory knows [which claims no reply has contained](unsent-deliveries.md), and the crash lost that. The next owner cannot tell this replay from that of a reply which the client has received.

The bug is open, and no fix was tried. A fix needs the forwarding server to report that it passed on no reply, and the partition to refund a delivery that has already ended.

`OmittedDeliveryTest` is expected to fail. Its client sees no failure, so a retry does not help.
