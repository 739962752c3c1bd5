# Twelve overloaded servers on one machine

- Date: 2027-01-09
- Summary: Whether holders keep their leases on twelve servers that share four CPUs.

A model ran this on commit 00e271db. Twelve servers (one loop, 768 MiB) shared four CPUs of a busy machine. The simulator (`peak-small.json`'s store), the generators and
the Java holders of 360 to 420 leases and deliveries (TTL 5, 15, 30 s) used others. Cuts removed only peer links, for 12 or 20 s.
HTTP producers sent request IDs without `partition_count`. Each row ran once, for 30 to 65 s.

|Layout|Load|Cut off|Lapses|Fenced|
|---|---|---|--:|--:|
|`packed`|Bench, 12,000 cycles/s (420 carried)||5|0|
||8,000 producers||0|0|
||15,000 producers|1, then 2|40|35|
||Bench, 6,000|1, then 2|57|33|
||Two CPUs, two loops each: bench, 12,000 (0 carried), and 5,000 producers||1,039|20|
|`objects`|Bench, 6,000 (151 carried)||31|0|
||15,000 producers||0|0|
||Bench, 6,000|1|7|4|

Every HTTP call was answered, within 12.7 s as its client measured. Every bench ended without violations. Within 10 s of each load's end, probes took at most 0.4 s. No 30 s lease was fenced.

**Cuts cost healthy holders their leases.** Two servers write one root; the winner expires leases whose renewals fail at the loser.
Five servers without overload showed it too, also on 0.3.0.

**With a sixth of a CPU each, overload alone did so.** Servers kept leaving each other's views, so the cause may be the same; that is unconfirmed.

`--find-max` was not run.
