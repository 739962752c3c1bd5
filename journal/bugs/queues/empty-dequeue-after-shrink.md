# A retired partition answered for the whole queue

- Date: 2027-01-09

A model found this as a tester, without any fault. After a queue had shrunk from 6 partitions to 1, up to 42 of 100 short dequeues were empty while 80 or more messages were ready.

A dequeue starts at a partition that depends on the queue's initial count, so it can reach a closed one. If its wait ended there before the redirect, the partition took a span of 1 to mean that it was the only one.
A retired partition without messages now redirects such a call too. That takes the redirect's write, as a longer wait always did.

`EmptyDequeueTest.leavesAPartitionThatWasRetiredForASingleOne` fails without the fix.
