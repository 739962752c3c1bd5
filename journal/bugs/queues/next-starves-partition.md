# A consumer that ignored the hint of `next` starved a partition

- Date: 2027-01-09

A model that tested real servers followed each empty `next` with a dequeue without `partition`. Its own partition never emptied, and an older message in another one was not delivered within 30 s.

The coordinator's order to move a consumer was spent on the `next`, as a hint. The following dequeue started at the same partition again. Now a partition remembers its last such hint, and sends the next
dequeue that names no partition there. Keeping the whole order until the target has delivered would have moved every consumer that does follow hints. The cost is at most one needless redirect for each hint.

`PriorityTest.consumerThatIgnoresTheHintsOfNextStarvesNoPartition` shows it.
