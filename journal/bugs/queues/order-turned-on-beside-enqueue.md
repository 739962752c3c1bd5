# A task that was enqueued while `ordered_by_key` was turned on was overtaken

- Date: 2027-01-10
- Summary: The count before the setting now closes each empty partition, and the catalog applies the setting only at the version that was counted.

A model found it as a tester, on real servers without a fault. A task with a delay was enqueued within about two store writes of the setting. Both calls succeeded, and the key's next task came first, in 11 to 14 of 20 queues.

**Cause.** The frontend counted the messages, and then asked the catalog. Nothing stopped an enqueue between the count and the announcement. The design relied on `FreshSubqueueConverter` for such tasks, but that converts only the undelayed ones of normal priority in partition 0.

**Fix.** It reuses the protocol by which a queue shrinks. A partition that counts no message commits `closed_version`, so its next message must first raise the queue's version at the catalog.
The setting carries the counted version. At any other version the catalog changes and records nothing, and the frontend counts again. So either the enqueue comes first and the setting is refused, or the partition gets the ordered entry before it stores the task.

No stored field is new. A server of 0.5.0 ignores both modifiers, so the race remains until the upgrade has ended.

**Rejected without an implementation.**

- A fence of its own that holds enqueues would need a timeout for a frontend that dies. A closed partition needs none, because the enqueue itself opens it.
- `close_partition` itself also waits for outgoing follow-ups and for a purge's cleanup, so it would refuse a queue that has just been purged.
- Counting again after the announcement and reverting would let a consumer see the wrong order in between.

**Cost.** After a refused setting, the first enqueue of each empty partition waits for one commit of the catalog.

**Test.** `OrderActivationTest` moves the enqueue across the setting in steps of 20 ms: with a delay, a priority, several partitions, and a queue that does not exist yet. All eight cases fail without the fix.
