# A `next` whose reply was lost between servers was reported as empty

- Date: 2027-01-10
- Summary: A `next` that its own attempt may have sent before is marked as repeated, so a replay that omits a delivery is `OUTCOME_UNKNOWN`.

Seed 8008407 of the simulation showed a message as its third attempt, which no lost reply explained. A model traced it.

**Cause.** A task's `next` travels with its completion, and on from the key to the partition. If a reply on that way is lost, the completion returns without it, and the frontend sends the `next` by itself.
That is a new call, so the partition did not know it for a repeat. It replayed the record without the deliveries that had expired meanwhile, and the client got an empty success, which it never retries.

**Fix.** A reply says `may_have_lost_next` if its call was repeated, or has started the `next` without a result. The frontend then sends the dequeue with `is_repeated`. Servers of 0.5.0 ignore both.

**Cost.** None without a lost reply.

**Test.** `LostNextTest` loses the reply of the completion or of the result. Its cases with tasks fail without the fix. Plain messages were right already, since their `next` is repeated in the same forward.
