# With a short `timeout`, the loss of one server failed unlimited waits

- Date: 2027-01-09

A model found it as a tester. With `Client(timeout=5)`, killing one of three servers ended 6 of 24 waits of `lease` and `wait_for_state`
with an error.

A retry asked for the whole `wait_ms` again, but its socket timeout ended at the call's deadline. So the client left a working server in
the middle of the wait that it had asked for.

A retry now asks for what is left of the wait, which servers do not compare between attempts. There is no cost.

Test: `test_retry_waits_only_for_the_rest_of_its_wait`.
