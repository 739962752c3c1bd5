# A closed asyncio client kept a late lease or delivery

- Date: 2027-01-09

A model found it as a tester. `asyncio.wait_for` cancelled a waiting `lease` and `receive_task`, and the `async with Client()` block
ended. The open polls then got their grants: the key stayed held for an hour, and the task became a dead letter.

The closed client refused the release and the nack. Had the process exited, their daemon threads would have ended with it.

Releases and nacks now pass after `close` and after a cancellation, and the process's exit waits for a cancelled poll and its refund.
Closing the poll's socket would be faster, but loses a grant that is being committed. The cost is an exit up to 13 s after the cancellation.

Test: `test_exit_waits_to_give_back_the_late_grants_of_a_closed_client`.
