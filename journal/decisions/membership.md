# Membership and routing

- Date: 2027-01-08
- Summary: Routing while views disagree, broken links, a silent store and the failure timeout.

Admission and the deadline of a forward are needed for safety; [peer-safety.md](peer-safety.md) has both. The choices here are about
recovery time and wasted writes.

## Disagreeing views

A "not the owner" reply with retries needs a rule for when to give up and force the call. Forwarding once more is simpler:
views converge within a round trip, a second hop waits 20 ms for that, and three hops are allowed.

## A broken link

If A and B cannot reach each other, both own the same roots, and the one that is reloading loses every CAS. Heartbeats list the
owners that their sender reaches, so A routes to B through C. Reports are trusted only once the others have had time to notice a
real failure; otherwise a killed server would stay in the view. With no third server, the loser backs off and answers UNAVAILABLE after
six conflicts, so that clients try the other side.

## A silent store

"A server that cannot reach the store stops owning" would, in a general outage, make every server drop every cache and waiter
queue, and reload them all at the worst moment. A server now stops owning only if a peer reports that the store answers it, or if no
peer is reachable. Both detectors count timer ticks and not time, so a server that wakes from a pause does not declare the others dead.

## A server that stalls repeatedly

A server that returns after a stall takes all its roots back at once. I tried to make it start again from an eighth, as a new server does, and
froze one of three for 2 s in every 4 s at 3,200 cycles/s. The wait was 391 / 4,526 ms with the change and 415 / 3,789 without (one run each).
A cycle touches several roots, and the server's own clients stall whatever it owns. The change was dropped, and works only together with moving
the clients; see [slow-servers.md](slow-servers.md).

## A takeover that the owner does not see

Seed 2697 of a development build found a missed wake-up. One lost heartbeat made a server drop the owner for 1.4 s, and commit a release on
its shard. The owner's view never changed, so its watcher slept until the lease's old deadline. No answer was wrong. Heartbeats now carry the number of the
sender's view, and any change makes each server confirm its partitions and awaited keys a second later. Comparing `reachable_owners` would
not do: the heartbeats that omit the owner can be lost too.

`TakeoverTest` first allowed no refusal, and failed on a wait that ended early, which the API permits: the old owner records a refusal when the
forward is cancelled, and the rerouted call replays it. Unlimited repetition would have let polling pass, so the test allows one refusal a round.
Requiring it before the release was wrong too: in round 58 it was committed 148 ms before the release was sent, and replayed 130 ms after.

## The failure timeout

Heartbeats moved to the control loop, where load does not delay them, so the timeout went from 1.4 s to 0.8 s. With three servers, `packed`, at 400 cycles/s on
a busy machine (one run each), the bench recovered 1.3 s after a kill, 2.1 s after a freeze and 2.3 s after an isolation. A rolling restart had a wait p99 of 338 ms. A frozen
server's own clients wait 1.5 to 1.75 s for their ping timeout, which is now the longer of the two.
