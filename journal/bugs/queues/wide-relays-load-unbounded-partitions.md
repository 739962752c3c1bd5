# Follow-ups to many new queues ended the servers that received them

- Date: 2027-01-10

A model found this as a tester: 30 completions, each with follow-ups to 10,000 new queues, on heaps of 256 MiB. Once [the lookups were reserved](../requests/calls-reserve-no-reply-or-fan-out.md), `objects` survived, but in `packed` all three servers still exited. A heap histogram showed 17,000 loaded partitions and 45,000 calls.

**Cause.** A relay to a shard loads a partition for each of its queues, and nothing limited those.

**Fix.** A server counts its loaded partitions, and those that relays are loading. A relay that would load several is refused while they take a third of the budget, and idle ones are then evicted. A small reserve still admits some, so busy partitions cannot stop relays for ever.

Waiting until the budget is no longer full was rejected, because the outgoing follow-ups can fill it themselves. So was the reserve alone, which refills only once in 5 minutes. A first version allowed the whole budget until the server was under pressure: it survived, but with 235 MB of live objects.

**Cost.** On a server with that many partitions, follow-ups wait longer in their outbox. Each relay looks up its queues once more.

**Test.** `WideRelayTest` fails without the fix.
