# Many short holds of the GIL made dead letters of other loops' tasks

- Date: 2027-01-09

A model found it as a tester. One handler made consecutive calls that each held the GIL for a tenth of the visibility. Up to 6 of 480 tasks expired
before their handlers started.

The [backup process](python-gil-sibling-loop.md) acted only on one heartbeat that was a third of the visibility old. A heartbeat needs the GIL about
twice, and a delivery ten times or more before it reaches its handler.

The heartbeat now carries the sum of its delays, and a call is refunded once that sum has grown by a third of the visibility while it was open.
A limit on the call's age alone was rejected: with a slow store and no stall, it would refund every delivery. The cost is that a worker
whose threads starve each other can refund a task that it would just have started in time.

Test: `test_short_stalls_add_up_to_the_refund_of_a_delivery_to_another_loop`.
