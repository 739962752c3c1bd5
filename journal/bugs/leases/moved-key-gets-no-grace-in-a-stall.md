# An idle holder was fenced when its key moved just before a stall

- Date: 2027-01-10
- Summary: A long stall that begins in the grace period of a change of owners also delays the deadlines of that period.

Seed 9105173 found it, in `objects`. Only the writes of roots failed, for 15 s, and a holder renewed 2.8 s after their return.

| Second | Event |
|--:|---|
| 59.1 | The lease of 900 ms is granted, and the writes begin to fail |
| 59.5 | A recovering server takes more roots, and this key with them |
| 60.0 | The deadline passes. The previous owner has given the root up, and the new one has not loaded it |
| 61.2 | The new owner sends its first commit, of another root. Its stall counts from 60.2 |
| 76.9 | The renewal loads the key, and is fenced |

**Cause.** An owner commits at a deadline, which reveals an outage. Nobody does for a root that has moved and is not loaded. The move's own grace period of 3 s ran out during the stall, which did not extend it.

**Fix.** `ServerStalls` knows the last change of owners. A stall of over a second that begins within 3 s of one, or contains one, counts from 3 s before its first commit, where it was at most 1 s.
Counting it from an unknown start was rejected: on a slow store with changing owners, nothing would expire.

**Cost.** In such a stall, deadlines that are up to 2 s older also wait for its end.

**What remains.** A new owner that sends no commit within 3 s of the move [cannot see](../../decisions/expiry-rule.md#what-no-server-can-see) an outage of only the roots' writes. A holder that renews on time makes it send one.

**Tests.** `OutageTest.idleHolderCanRenewIfAStallBeginsSoonAfterItsRootHasMoved` failed before, in one of its six cases. The seed passes with the fix.
