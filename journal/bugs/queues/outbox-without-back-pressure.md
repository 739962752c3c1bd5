# Nothing slowed a queue whose follow-ups could not be relayed

- Date: 2027-01-10

**Found by** a model that reviewed the design. No run on real processes has shown it.

**Cause.** Each part of an outbox is resident until its destination has committed it, and no tenant was charged for it. The source queue therefore counted as small, and was still admitted on a full server.

**Fix.** `WorkRows` charges each part to its source queue, as it does a delivery. Beyond its share, that queue's dequeues get `OVERLOADED`, and its tasks wait in the store. Completions are never refused for it.
A separate cap for outboxes would act sooner, but needs a number that fits every fan-out and heap.

**Test.** `RelayMemoryTest.stalledDestinationsStopTheDeliveriesOfTheirSource`. Before, the queue delivered 80 tasks, whose follow-ups took over twice the budget, and then the server could load no key. Now it stops before 30.

**Cost.** Two atomic updates of the tenant's counter for each outbox row and source queue. The follow-ups of one commit share a row.

**What remains.** A queue beyond its share still delivers one batch at a time while it has unblocked keys.
