# One damaged message that was retried stopped intact ones

- Date: 2027-01-09

A model found this as a tester. Six messages were nacked, and one bit of one item object was flipped. With `max_messages` of 10, every dequeue hid all six for their visibility and ended with `OUTCOME_UNKNOWN`.

A new message is read before it leaves its lane, and an unreadable one is postponed there. A retried, redriven, blocked or prefetched one is read after its claim, in `DequeueReply`, where one failure failed the whole reply.
The deliveries then expired together, and formed the same batch again.

A reply now omits a delivery whose body or state cannot be read, and sends the others. The partition ends that delivery as unsent, frees its key and its share of `max_in_flight`, and delays the message by 5 s.
A dequeue that has claimed only unreadable messages still fails.

The damaged message uses no attempt and so never becomes a dead letter, like a damaged new message: no consumer has seen it, and a read can fail for a while. It is listed with its error, and can be deleted.
In an ordered queue it keeps its own key's later tasks waiting.

A reply with an unreadable message takes one more commit, and the message counts as delayed between its turns.

`DamagedMessageTest` fails without the fix, for plain messages and for tasks.
