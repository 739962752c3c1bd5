# Shared limits

- Date: 2027-01-10
- Summary: The catalog reserves each limit's units for partitions, which keep their quotas in memory and return them by ordered reports. A rate's burst includes the reserved tokens, so no quota needs an expiry.

## Problem

`max_in_flight` covers one queue, in one partition. A user's semaphore of five keys occupied workers, and a rate limiter from a lease reached 14 permits a second.
The rejected options were judged by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who decides a delivery? | The partition, within a quota | The limit's root: a forward and a commit more for each delivery, all on one loop |
| How does a quota come back? | By a later report, after the partition's commit | By expiry: the deliveries outlast any lease on the quota, so they would need the report anyway |
| Can `InFlightLimit`'s rounds do it? | No. Both feed the same check before a claim | Its coordinator stores nothing, and stops all deliveries after a load until every partition has answered. Across queues, one unavailable partition would stop them all. It also has to work at feature level 3 |
| When must tokens be spent? | At any time, because the bucket's capacity includes them | Within a second: that adds to the burst, and a slow store would deliver nothing |
| What is demand? | Ready messages with a waiting consumer. The coordinator sends one consumer to each partition with messages | Ready messages alone: a queue without workers would keep its equal part |
| How does a queue get two limits? | One order of turns for all limits | An order for each: two queues could each hold one and wait for the other |
| Where is a limit? | In the catalog, where one commit checks a queue's names and a deletion | In the shard of its name: it would scale further, but one report could not cover all of a queue's limits |

## Measurements

[Shared limits](../../docs/limits.md#throughput) has the rates. In the simulation, with S3 Standard's latency, for 60 s, one run each:

| Case | Deliveries of a queue with 8 partitions, and of one with 1 |
|---|---|
| 20 a second | 730 and 478 in `packed`; 731 and 472 in `objects` |
| 1 at a time, 200 ms of work | 47 and 81 in `packed` |

The guess was an even split, and the first tests asked for 480 and 50. The division is of held units, not of deliveries, so it favours whichever queue turns them over faster. The tests now ask for a third of the rate, and for 30.

## Planted mistakes

| Mistake | Caught by |
|---|---|
| A new owner's loaded deliveries do not count | `LimitFaultsTest` |
| A report precedes its commit; a quota precedes its commit; a put does not wait | `LimitHandoverTest` |
| The catalog applies a report after a newer one | Not caught in 24 seeds, and not kept. No test covers that check |
