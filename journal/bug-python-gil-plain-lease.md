# Open: Python code that holds the GIL loses a plain lease

A model reproduced it with a lease of 3 s and a call that holds the GIL for 10 s. Another client gets the key while the call runs. The
holder's next `check_valid` raises `LeaseLostError`, and its writes are fenced, but its other effects are not. Tasks from `receive_task`
behave alike, and so do those of `run_worker` with an `SSLContext` or on another system than Linux.

Renewal is a Python thread. Only another process can renew meanwhile, as the backup process of `run_worker` does.

Starting that process for every lease was designed and not built, because it would break programs that work today. A parent that calls
`os.wait` until it has no children would wait for ever, and in an embedded interpreter, such as uWSGI's, `sys.executable` need not be
Python. An `SSLContext` cannot be passed to a process at all. Choose a TTL above the longest call that holds the GIL, or use `run_worker`.

Expected failure: `test_plain_lease_is_renewed_while_its_holder_has_the_gil`.
