# A live holder got no time to renew after three kinds of fault

- Date: 2027-01-09

Models found these in long sweeps of the simulation and by reading, and [the expiry rule](../../decisions/expiry-rule.md) had listed them as invisible to a server.

| Fault | Cause | Fix |
|---|---|---|
| A link between servers is blocked for 370 ms, with a renewal on it | A peer's silence became a stall only when it ended, and the lease expired before that | An unanswered heartbeat is an open stall, from the peer's last response (`HeartbeatExchange`) |
| A new owner's first write is lost without an error, just before an outage ends | Only an error continued the stall that the move had begun | So does a write with an unanswered attempt (`RootWriter`) |
| One root's writes stall for 9 s past a deadline, one succeeds, and the root moves | The 9 s after which a move gives no grace counted the stall | A gap between two versions counts as at most 3 s. The root stores the difference from feature level 3 (`MoveHorizon`) |

**Cost.** An expiry can wait for a heartbeat's round trip, or for the 0.8 to 1.6 s in which a silent peer is given up, and then for the 3 s that follow its loss. If a new owner's first write is hedged, the 3 s of
the move count from that write.

Two tests had been relaxed for such faults. The simulation draws network faults from 100 ms again, not 1.5 s. The audit now injects store outages from 0.4 s, and checks that nothing expires in one of any length.

## What remains

An idle server's reads reveal an outage of the store, but not one of its writes alone. If such a server has not loaded a held key, the lease gets no grace. No renewal was waiting then, since one would have loaded the key
and sent a write. Making every overdue lease wait after its load would refuse an acquire hours after the holder's death, and a probing write each second costs more than all else that an idle server does.

**Failed attempt.** In `objects`, a server wrote `ping` after 600 ms without a commit or, in a second version, without any write, and the write counted as a stall. The holder then got its grace period in the simulation.
But each version narrowly exceeded a limit of `QueueFloodTest` on idle writes (1,732 against 1,718, and 1,503 against 1,493), so it was undone. By the code, it also cannot serve several endpoints: an idle server would take the loss of the ping's endpoint for that of all.

A fault between servers just before a deadline was [fixed later](renewal-lost-before-deadline.md). No server sees a renewal that is lost between the client and its server.

**Test.** `GraceAfterFaultTest`, and the brief network faults in `OutageTest`.
