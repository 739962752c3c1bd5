# Simulating late requests

- Date: 2027-01-08
- Summary: The simulation delivers requests, forwards and store writes that waited for minutes.

## Problem

A purge that had waited 400 s in a stopped server removed 100 newer messages, although 102,000 seeds had passed. The simulation
and its checker were kinder than reality:

| Before | Now |
|---|---|
| A forward older than 90 s, and a client's attempt older than 200 s, were discarded | Both are delivered |
| Messages took at most 30 s, and store writes at most 60 s | Both can wait in a buffer for over 10 minutes |
| The long pause nearly always outlasted the workload, so a late call met no newer work | Clients work before and after the records expire, some under one lease |
| Every request had an ID that its caller chose | Generated, chosen and absent IDs are mixed |
| The clock stood still during a task | A pause can begin at any read of the clock |
| After a pause, timers and input ran in the order of their arrival | Input can also precede every overdue timer |
| A message could reach only the process that existed when it was sent | It can reach that process's successor |
| A dead server always refused connections | Its machine can be down too |
| The format object was never damaged; one damaged read excused every logged error | Any read is damaged. Damage to 1% of the reads excuses nothing |
| Wall clocks were off by at most 60 s, until the next restart | Up to 12 days, across restarts (60 s in runs with delayed messages, which the audit must wait for) |
| An unknown purge excused every later loss, even after its retry had succeeded | It excuses only what precedes its deadline and its request's success |
| A revoke that was reported as not applied excused a fenced holder | It does not |

One restriction is part of the promise: a request whose caller chose the ID is not held on its way to the first server.

## Deadlines in the checker

"Not applied after its deadline" cannot be checked as a time, because a CAS that was sent in time may land minutes later. It can
land only if nothing was committed in between, so the rule is an order: a call precedes every request that is first sent after its
deadline. Hence a purge cannot remove a later message, an enqueue cannot survive a later purge, a write cannot replace a version
that a later request saw, and a release cannot end a lease that was renewed later.

## Cost

Ten idle minutes consist of heartbeats and sweeps. In 95% of the long delays, the clients idle and all servers are paused for that
time, which costs almost no events. 39% of the seeds then have a long delay, and those delays, with the work around them, take 7% of the
profile's samples. The largest single item is the check for dangling references, at 17%; it decodes a root's segments at every write.
1,200 seeds took 125 ms of one thread each before these changes, and 2,000 seeds 132 ms after them, compilation included, on a busy
machine. 100,000 seeds in 10 minutes on 32 cores allow 192 ms.

## What it found

- With a server on a copied bucket and no proof of shared storage, or with forwards that have no deadline, seeds fail as the real
  cluster did. Without the forwards' deadline alone, 12 of 1,500 failed.
- An exception in a rule escaped the root's recovery at four entry points: after an item was staged, after a key's reply to a
  claim, in a reply after a commit, and in the status report (12 of 9,000 seeds).
  In an action after a commit, the recovery cleared the list that the committer was iterating over.

| Planted bug | First seed | Caught as |
|---|---|---|
| `no-horizon`, `horizon-not-loaded` | 1 | APPLIED_TWICE |
| `second-unordered-write` | 2 | VERSION_ORDER |
| `admit-any-peer` | 2 | UNEXPLAINED_EFFECT |
| `exception-keeps-root` | 28 | UNEXPLAINED_EFFECT |
| `apply-after-deadline` | 163 | TOKEN_REUSED |
| `late-write-refused` | 181 | UNEXPLAINED_EFFECT |
| `late-forward` | 187 | MESSAGE_LOST |
| `first-412-is-not-applied` | 400 | UNEXPLAINED_EFFECT |

## Wrong guesses

- Holding messages was not enough: `no-horizon` first failed at seed 349, and `late-write-refused` in none of 1,000. A held attempt's
  retry comes after 12 s, when the servers are already paused, so only one attempt was ever applied. A proxy now duplicates most
  requests while messages are being held.
- Exceptions at any clock read below a rule also hit the router and the store client, and some roots then never answered again. Nothing
  promises to survive those, so an exception is now injected only in a rule or in the runtime that it calls.
- Closing connections after a stall is not enough. In one seed a server paused between that check and the core's first read of the
  clock, and applied an enqueue twice. The real transport passes its own reading to the core; the model now does too.
- Leases that outlast the idle period made the audit report "no progress", because downtime does not count toward expiry. The audit
  now waits for them.

## An acknowledged enqueue that stored nothing

Seeds 57467 and 90482 of 100,100 on a1e116a ended with `MESSAGE_LOST`. Both enqueues had been answered with the message ID `0-0`. `Enqueuer` asks whether a request is new, and otherwise passes a placeholder
rule to `applyOnce`, which should only replay or refuse. An ID that was ahead of the cluster time made the first check say "not new", the clock then passed the limit, and the second check ran the placeholder.
Release 7ed5091 has the same two checks. Keys, dequeues and the catalog also check twice, so the fix is in `Deduplicator`: a call that was once found ahead stays refused.
`RequestIdTest` pauses the server at each of the first 40 clock reads.
