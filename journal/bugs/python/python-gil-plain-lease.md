# Open: Python code that holds the GIL loses a plain lease

- Date: 2027-01-09

A model reproduced it with a lease of 3 s and a call that holds the GIL for 10 s. Another client gets the key while the call runs. The
holder's next `check_valid` raises `LeaseLostError`, and its writes are fenced, but its other effects are not. Tasks from `receive_task`
behave alike, and so do those of `run_worker` with an `SSLContext` or on another system than Linux.

Renewal is a Python thread. Only another process can renew meanwhile, as the backup process of `run_worker` does.

A prototype started that process for every lease. It kept a lease of 3 s through a call of 8 s, but it broke a program that works today: a parent that calls
`os.wait` until it has no children hung. It also added a process of 27 MB to each holder. A double fork would not help the first process of a container, which inherits orphans. In an embedded interpreter, such as uWSGI's, `sys.executable` need not be
Python. An `SSLContext` cannot be passed to a process at all. Choose a TTL above the longest call that holds the GIL, or use `run_worker`.

Expected failure: `test_plain_lease_is_renewed_while_its_holder_has_the_gil`.
