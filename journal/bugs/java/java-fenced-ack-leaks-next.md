# A fenced ack leaked the next message in the Java client

- Date: 2027-01-09

**Found by** a model, as tester of the Java client and the CLI.

**Symptom.** A Java `Worker` or `wayline work` acknowledged a plain message whose receipt was no longer valid, after an outage or a
deletion. Another message then stayed in flight for as long as the process lived, and no handler saw it.

**Cause.** An `Ack` with a refused receipt is a successful call, and its reply has the deliveries of `next`. `WorkQueue.completeAndDequeue`
had started their renewal, returned `Refused`, and dropped them. The timer kept each renewer alive.

**Fix.** Unless the completion is applied, `completeAndDequeue` gives back what the reply delivered, with the attempt refunded. It does not
depend on the server leaving out `next`, so it also works against 0.3.0. The cost is one `Nack` after a fenced ack.

**Test.** `WorkQueueTest.nextMessageOfAFencedAckIsRefunded`.
