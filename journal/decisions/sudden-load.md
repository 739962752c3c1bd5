# A new queue meets 300,000 workers

- Date: 2027-01-08
- Summary: What a new queue needed to survive 300,000 workers that start at one partition.

## Problem

The virtual clock said that a queue grows in a second and that the counts of a cycle do not depend on the cluster's size. It has no CPU,
so it could not show what one loop does with 300,000 calls. On separate machines, the first run at 80,000 cycles/s finished **no cycle in
a minute**, and never recovered.

All runs: `peak-small.json --scale 10`, `packed`, cold JVMs, the full rate from the first second, 4 cores a server, tunnelled network
with an MTU of 60,000, up to 20% steal time. One run for each row. Each row adds to the one above.

| Change | Servers | Result |
|---|--:|---|
| Shared catalog lookups; growth on a burst; keyed enqueues leave an overloaded partition | 12 | 0 cycles/s. The owner of partition 0 stalls, loses its roots, and the next owner stalls |
| `PollLimiter` | 12 | 17,000 cycles/s for a few seconds, then full collections, view changes, 100 cycles/s |
| No stall moves roots unless peers have CPU time | 30 | 6,500 cycles/s for 11 s, then 66,000, then 20,000 as one server after another lost its roots |
| Clients spread partition 0's calls; at most two moves at once; commands and CPU count as load | 30 | 25,000 to 35,000 cycles/s, and 55,000 failed calls a second |
| `EnqueueLimiter`; a refusal carries the partition count | 30 | **80,000 cycles/s** after 3 s; wait 152 / 360 ms; delivery p99 2 to 3.8 s |
| A higher poll limit for later partitions; shards rotate evenly over destinations | 30 | Delivery p99 1.6 to 3 s |
| Transfers of consumers are capped, and leave a reserve | 30 | Delivery p99 **738 ms**; wait 148 / 385 ms; within the limits |

## What each failure was

**The catalog.** Every first call of a queue missed its loop's cache and asked the catalog, which has one loop. At 20,000 cycles/s on three
servers, 16,574 of 75,000 polls timed out there. Callers now share a lookup. I had seen 45,000 such commands earlier, and judged them harmless.

**Growth waited for the loop that needed it.** It took a check, a wake-up, a poll and two ticks, each behind seconds of queued work, so 200,000
tasks landed in partition 0, away from their keys. The partition now asks the catalog directly, at its 512th run in a window. I did not
measure these first two changes by themselves.

**Polls.** A request's first partition must not depend on the present count, or a retry would miss its record. So everybody starts at
partition 0. A first attempt has no record, and can wait in the server that received it. Owner routing then defeated the limit: every client sent
its poll to the same server, which spent 4.9 cores on them while the others spent 1.5. Clients no longer route partition 0's calls.

**Enqueues were a metastable failure.** A producer learnt the partition count only from a success. Once partition 0's queue was longer than the
timeout, nine in ten producers never had one, and kept it that long. Replacing the request ID after `OVERLOADED` gained nothing alone,
because the calls ended as `OUTCOME_UNKNOWN`. The refusal has to come from the first server, before the call is forwarded, and has to name the count.

**Moving a slow server's roots spread the overload.** The test for spare capacity was the lag of the peers' least busy loop, which is near 0 at 80% CPU.
Three servers at 20,000 cycles/s had nearly cleared their backlog when one gave up its roots; the wait p50 went from 470 to 2,270 ms. With 30, a
server did so about every second, because loading roots made the new owners slow. Heartbeats now carry CPU use and the command rate.

**Consumers sloshed.** The busiest follow-up queue had 50,000 ready messages and 2,400 waiting consumers at once. My first guess was that the poll limit
hid them from the coordinator; raising it gained little. Follow-ups arrive every 300 ms, and between two relays nearly all of a partition's consumers are idle.
The coordinator gave them all to whichever partition was behind, which put the others behind. A transfer is now at most a fair share, and a busy source keeps a reserve.
The cap and the reserve were measured together. With a reserve of half a share, three runs had a delivery p99 of 738, 2,462 and 1,987 ms: the oscillation could sustain itself.
The reserve is now up to three quarters, and follows the arrival rate, which does not fall when a partition has been stripped.

## Rejected without a trial

- Answering excess polls with `OVERLOADED`: 300,000 retries a second would take a quarter of the CPU.
- Growing a queue for its idle consumers: the polls arrive before any growth can.

## Left

- Twelve servers carry 80,000 cycles/s without collapsing, but not within the limits: the wait p99 is 4 to 18 s, and follow-ups fall behind.
- A moderately slow server keeps all its roots or none. A share in proportion to its speed would suit machines that differ by a third.
- An HTTP enqueue with a request ID and no `partition_count` always passes partition 0, and no limit protects that.
- `consumer_count` omits the polls that wait in `PollLimiter`.
- The oscillation of consumers is not gone: with the larger reserve, three runs had a delivery p99 of 752, 947 and 2,578 ms. My next suspect is a partition whose
  backlog must be read from the store: it keeps attracting consumers that it cannot serve.
