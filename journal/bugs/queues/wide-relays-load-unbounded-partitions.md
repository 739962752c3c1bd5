# Follow-ups to many new queues ended the servers that received them

- Date: 2027-01-10

A model found this as a tester: 30 completions, each with follow-ups to 10,000 new queues, on heaps of 256 MiB. Once [the lookups were reserved](../requests/calls-reserve-no-reply-or-fan-out.md), `objects` survived, but in `packed` all three servers still exited. A heap histogram showed 17,000 loaded partitions and 45,000 calls.

**Cause.** A relay to a shard loads a partition for each of its queues, and nothing limited those.

**Fix.** A server counts its loaded partitions, and those that relays are loading. A relay that would load several is refused while they take a third of the budget, and idle ones are then evicted. Partitions with deliveries, blocked tasks or waiters leave that count at the next maintenance, within 2 s, because consumers have their own admission. A small reserve still admits some relays, so other busy partitions cannot stop them for ever.

Waiting until the budget is no longer full was rejected, because the outgoing follow-ups can fill it themselves. So was the reserve alone, which refills only once in 5 minutes. A first version allowed the whole budget until the server was under pressure: it survived, but with 235 MB of live objects.

The second version counted the consumers' partitions too, which cannot be evicted. Another model, as tester, put one message in flight in each of 5,800 queues on a heap of 256 MiB. Relays then depended on the reserve, at 3.5 loads a second, and 30 of 50 sampled follow-ups were missing after 30 s. They now arrive in 1 s.

**Cost.** While relays have loaded that many partitions, follow-ups wait longer in their outbox. Each relay looks up its queues once more.

**Test.** `WideRelayTest` has one test that fails without the bound, and one that fails with the second version.

**Not settled.** In the last run of the script, on the release candidate and a busy machine, one of three servers ran out of memory in `packed`. It passed in `objects`. The known issues list it.
