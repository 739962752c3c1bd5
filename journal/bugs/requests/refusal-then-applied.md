# A copy of a refused request was applied

- Date: 2027-01-09

A model found it by reading, and a script showed it on real servers: an acquisition with `first_attempt` got `LEASE_HELD`, and its copy, as a proxy may send one, then took the key
for an hour. The independent audit met the same with empty replies: the retry of an empty dequeue or `next` delivered messages. Both had been documented, and both checkers had been relaxed.

The cause was an optimization. `first_attempt` was taken as proof that no other copy exists, so neither a refusal nor an empty reply was recorded. Now both always are.
A `next` that fails without a record, for example because its partition is unreachable, ends its call with `OUTCOME_UNKNOWN`; on a first attempt it had become an empty list.
The history checker treats every refusal as final again, and the audit replays refusals and empty replies again.

A refusal already waited for a commit, so it takes no further write. It adds a record of about 22 bytes for 370 s, within the memory budget that admits acquisitions.
3,000 clients that poll one held key could fill that budget, so a root now spaces such refusals 1 ms apart after a burst of 1,000, with a delay of at most 2 s. That is about 1,500 a second, or 12 MB of records (calculated).
[Empty dequeues](../queues/unconfirmed-empty-dequeue.md) do cost a write. So does an empty `next` whose completion is in another root.

`OVERLOADED` and `UNAVAILABLE` are still not recorded, because they come from a root that cannot take the call. They describe one attempt only. [The hints of a full partition](unrecorded-hint.md) were fixed later.

`FinalRefusalTest` shows the three cases, and `SimulationTest` duplicates requests under the stricter checker.
