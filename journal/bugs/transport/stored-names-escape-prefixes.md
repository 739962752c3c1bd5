# A token acts outside its prefixes through a stored schedule or group

- Date: 2027-01-10

A tester (a model) used an `admin` token for `orders-` to backfill a schedule with the key `payroll/ledger`, and got that key's lease. It also replaced a schedule of a foreign queue, and redrove a foreign queue's dead letter through a group.

**Cause.** `Authorization` sees only the names in a request.

**Fix.** The command carries a restricted caller's prefixes (`CallerScope`), and the owner checks the stored names inside the rule that records the outcome. So no change can come between the check and the effect, and the retry of an applied call is never denied. A check in the gateway, by a listing before the call, has neither property.

I went through every operation for what it affects beyond its request:

| Operation | Also affects | Now |
|---|---|---|
| `PutSchedule`, `DeleteSchedule`, `BackfillSchedule` | The stored queue and key | Needs both |
| `RedriveGroup`, `CancelGroup` | The group's messages in any queue | Needs each queue that has some. The tester had not tried the cancel |
| `CloseGroup`, `CancelGroup` | The queues, keys and groups of its follow-ups | Needs what `CreateGroup` needed |
| `PutLimit` | The queues that name the limit | Unchanged: naming it needed the rights on both, and means following it |
| A dequeue, completion, purge or redrive of a queue; `Revoke` | The task's key, group or queue | Unchanged: whoever enqueued the task had both rights, and delegated them |

A group's root learns its members' counts late, so a restricted cancel or redrive first reads the group, which waits for every member. A redrive is refused for foreign messages in any state, because a running one could become a dead letter before the redrive reaches it.
A message that reaches a foreign queue during the call is not seen by the check.

**Wrong guess.** That read first went out under the request's own ID. Its record then answered the cancel, which succeeded and did nothing. `CallerScopeTest` caught it.

**Cost.** One more round for a restricted cancel or redrive, and one read of large follow-ups for a restricted close or cancel. An owner of 0.5.0 ignores the prefixes, so the rule holds once every server is upgraded.

**Test.** `CallerScopeTest`: 18 cases fail without the fix. Both of the tester's scripts pass in both layouts.
