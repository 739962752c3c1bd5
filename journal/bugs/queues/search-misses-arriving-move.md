# A dequeue's search missed a message that had just moved

- Date: 2027-01-10
- Summary: A partition counts a move as received only once its messages are in a subqueue.

A model suspected from reading that a search can miss a moving message, and another reproduced it in the simulation. A dequeue was empty, although a task had been ready for seconds.

**Cause.** A search runs a second round only if some partition has sent more than its target has received. The target added a move to that total when it accepted the relay, but kept the batch open until its next commit, outside every count.
A query closes open batches when it arrives. One that is answered later, after the root's first commit or behind a claim, did not. It reported the move as received and no message, so the first round counted as proof.

**Fix.** The total rises when the batch is closed. Such a query now reports the move as outstanding, and the second round finds the message. That costs nothing.

**Wrong guesses.** The totals themselves, growth during a search and delayed moves are sound. Three versions of the test passed without the fix:
shards of `packed` have all committed soon after a restart; the move must arrive during the very commit that the query awaits; and the coordinator's hint usually reaches the consumer first, although the search had already gone wrong.

**Test.** `SearchDuringMoveTest` withholds those hints, and fails without the fix.
