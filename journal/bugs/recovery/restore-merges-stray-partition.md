# A second change of layout hid a queue's messages

- Date: 2027-01-09

A model, testing the operator's tools, restored `objects` as `packed`, sent an earlier receipt with `next`, and later changed the shard count. Every command exited with 0, and half of the queues
delivered none of their confirmed messages.

The receipt named a partition with a root of its own, so its dequeue created that root in the packed bucket, with an empty partition row. The next conversion mapped this row and the real one to one key, and
kept both. Which of them a server read depended on the order of the conversion's threads.

The conversion now ignores a partition row in any root but the one that the queue's routes name, and fails if such a root has messages. That also covers the buckets that already have a stray root, and costs nothing.
`TableBuilder` also refuses two rows with one key in a segment or among a root's inline rows (`TableBuilderTest`).
`LayoutConversionTest.rootOutsideTheQueuesRoutesIsIgnored` shows it.
