# Replies show the names of foreign groups and limits

- Date: 2027-01-10

A tester (a model) read foreign names with a restricted token: in a group's `reason`, a listed message's `group`, a queue's `limits`, and the refusal of a `unique_id`.

**Cause.** Each listing had a filter of its own, and these fields occur in more operations than listings.

**Fix.** `NameMasking` finds the four message types with such names from the descriptor of `Response`, so a new operation cannot be left out. It also covers what the tester had not listed: a delivery's `group`, and the attribute `wayline.reason`.
A name becomes `(hidden)` and is not removed. Otherwise a program that reads a queue's settings and writes them back would drop a foreign limit silently; now that write is denied, as before.

A stored reason has its name in quotes, so the mask needs no new field, and covers the reasons that earlier releases stored.

**Cost.** For a restricted token only, each delivery is copied once. Not timed.

**Tests.** `AuthorizationTest.repliesMaskForeignNames` and `CallerScopeTest.refusalOfAUniqueIdHidesAForeignGroup` fail without the fix. The tester's script passes in both layouts.
