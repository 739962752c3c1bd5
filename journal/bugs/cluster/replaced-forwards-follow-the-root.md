# Copies of a forward accumulated while views flapped

- Date: 2027-01-09

A model found this with simulation seed 1872 at 9b119463: one `delete_messages` was forwarded more than 300 times in a second.

**Cause.** The first server repeats a forward when its peer becomes unreachable. The earlier copy is abandoned only if it has `wait_ms`. Any other copy was forwarded again whenever its root changed owner, and that reset its hop count.
Owners changed faster than the root could load, so no copy ended, and each repetition added one. This concerned every command without `wait_ms`.

**Fix.** Only the first change of owner resets such a call's hop count, so a copy makes at most 6 hops. `Forward.is_hop_count_reset` carries that state. Release 0.3.0 drops the field, so the bound holds only after the upgrade.

**Cost.** A call whose root changes owner repeatedly gets `UNAVAILABLE` or `OUTCOME_UNKNOWN` before its deadline, and its client retries.

**Tests.** `CallTest.onlyTheFirstOwnerChangeResetsTheHopCount` fails without the fix. Seed 1872 passes at 9b119463 with the fix enabled from 57.6 s, when the command is first sent; the request then has at most 10 forwards a second.

**Failed attempt.** A cluster test with 3 to 20% message loss and stalled store requests reached only 35 forwards a second without the fix.
