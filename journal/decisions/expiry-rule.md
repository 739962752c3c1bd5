# One rule for delaying expiry

- Date: 2027-01-08
- Summary: One rule delays a lease's expiry after any stall, in place of four mechanisms with thresholds.
- Supersedes: outage-time.md (its grace periods)

## Problem

The audit found leases that expired in store outages of 1.6 and 2 s. Four mechanisms delayed expiry, each above its own threshold: the outage clock
(1.2 s without any answer), a stuck commit (1 s), a blocked loop (1.5 s) and a change of owner (1 s of grace). Reading them showed three gaps.

1. Below each threshold there was no grace at all.
2. An idle root expired a lease in memory when its deadline came, and then retried that commit until the store was back. The commit's own stall came too late.
3. One late reply to a write from before the outage restarted the count of 1.2 s.

With TTLs of 400 ms and outages of 0.5 to 1.6 s, 26 of 42 directed cases in `OutageTest` interrupted a job, and 2 of 14 expired an idle holder's lease.

## Options

| Option | Result |
|---|---|
| Lower the thresholds | Not built. It moves gap 1, and leaves gap 2 |
| Give the whole server 3 s after any failed or slow write | Not built. At 8,000 cycles a second that is always, so every dead holder would keep its key 3 s longer |
| Stop the clock during every commit | Not built. A busy shard is always committing, so nothing would expire |
| A grace period of three times each stall, after a commit that started after the deadline | No directed case failed. A dead holder's key was free 345 and 544 ms late, and `ExpiryAcrossOwnersTest` missed its bound by 45 ms |
| **The same, with a factor that grows from 1 to 3 at one second** | Chosen |

A stall of a normal commit needs only its own length: the holder gets the reply and renews at once. The factor of 3 is for clients that have backed off.

The server-wide stall ends only at the success of a commit that *started* in it, which closes gap 3. A single slow write among many does not start one, since later commits succeed.
It costs two uncontended locks for each commit. The outage clock stays, because request records and long TTLs need it, but it only reports a stall now.
Discarding a root with uncommitted expiries is no longer needed.

A change of owner first kept its 1 s. In 3,000 random outages, 7 idle holders then lost their leases after a network fault, because their roots moved to a server that had sent no write.
It now gets the full 3 s, counted from the move and not from the load. That left 4 in 1,500, where the root had moved at the start of the fault. So the silence of a
peer that returns is a stall too. A later seed lost a TTL of 627 ms to the crash of a server that did not own the key; the loss of a peer now brings 3 s.

One seed with little memory evicted a held key during its grace period. Its deadline was 1 ms before the server's stall, which the commit for that deadline had started, so the next load
expired it. A server's stall is now taken to begin a quarter of its length earlier.

A reading of the code then found that a commit which is abandoned leaves the server's stall open, so that nothing expired on an idle server. After a second, an overdue root now commits again to end it.

## Evictions and moves

A long sweep failed eight seeds in the outage run, for four causes. The first three were bugs of the server.

| Seeds | Cause | Fix |
|---|---|---|
| 8449 | A shard moved 0.9 s before the end of an outage, so 2.1 s of its 3 s remained. Its new owner's load had waited only 0.5 s | A store error before a new owner's first commit continues the stall, and the 3 s count from its end |
| 58997 | A key's write took 9.8 s, and ended 3.5 s after the outage. The key was evicted right after the reply, with its grace period, and the next load expired the lease | A root stays loaded while a deadline is overdue, or falls in its own grace period |
| 31419, 36749 | A server without memory had evicted the held key, so no commit at the deadline revealed the outage | `EvictedDeadlines` reloads the key at its deadline, which then waits for a commit |
| 14433, 27938, 70765, 97338 | A task's grant took longer than its visibility. The retry of the dequeue omitted the ended delivery, as the API allows, and the run assumed a message | After an empty retry, the run requires the next dequeue to return attempt 1. These seeds then passed with the server unchanged |

The fixes change a seed's schedule, so a passing seed proves little. Three cases of `EvictedLeaseTest` and one of `idleHolderCanRenewIfItsRootMovesDuringAnOutage` failed before them, and pass now.

Two options were not built. Counting every move's 3 s from the first commit would delay expiry by up to 6 s with a healthy store. Making every overdue lease wait for a commit
after its load would refuse an acquire without a wait, hours after the holder's death. The reload costs a read and two writes for each evicted lease that runs out.

## Check

`testing/audit/run local --faults brief-outages --seconds 70`, real servers on a shared 8-core machine, half of the runs in each layout. Before: 31 grants ended early, in 11 of 20 outages. After: none, in 60 outages, and none in 20 more with the final rule.
8,000 random outages on the virtual clock interrupted no job.

Seeds catch `outage-no-grace` and `outage-unproven-expiry` within the first ten. With a threshold of 1 s, 600 seeds missed `outage-threshold`; it now has the 2 s of the original bug.
1,500 seeds missed the older `outage-clock-catches-up`, so some now have a second outage under a longer lease.

## Cost

The time from a dead holder's deadline to its waiter's grant, on the virtual clock, one run each in `objects` and `packed`:

| Store writes | Before, ms | After, ms |
|---|--:|--:|
| S3 Standard | 193, 59 | 313, 212 |
| 400 ms slower | 613, 460 | 1,897, 1,961 |
| 2 s slower | 5,801, 11,912 | 10,156, 22,784 |

With 2 s writes, each write of an idle server counts as an outage and stops the clock, before and after. The first bound that was written for that case, 12 s, was a wrong guess; the test now uses 900 ms.
After a total crash, the extra commit and the 2 s between two writes of `clocks` made an expiry 3.15 s late, against a bound of 3 s. The interval is now 1.5 s.
An expiry on an idle root costs one more write. So does the deadline of a long task's row in an idle partition, once for each visibility timeout.

## What no server can see

An outage of writes in which a server sends none, and a renewal that is lost on its way from the client. [Three more cases](../bugs/leases/live-holder-gets-no-grace.md) were once listed here, and are fixed.

## Owners that keep changing

`LeaseScenariosTest` restarts one server after another without a pause. Each change of owner started a new grace period of 3 s for every deadline, so an abandoned lease of 5 s outlived the test's 30 s.
A new owner cannot know what grace the previous one gave, and storing that would add a field to every root. But the loaded version has the time of its commit. A deadline that was then already 9 s old gets no further
grace from a change of owner. My first version applied that to the server's stalls too, and interrupted jobs after a pause of all servers, which a commit and a move follow at once.
A long stall of one root used up those 9 s, so [a gap between versions now counts only in part](../bugs/leases/live-holder-gets-no-grace.md).
