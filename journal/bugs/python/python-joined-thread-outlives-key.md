# A timeout inside `Thread.join` freed the key while the thread ran

- Date: 2027-01-10

**Found by** a model, as a tester, on Python 3.11.

**Cause.** The timeout's exception inside `join` makes CPython mark the thread as stopped, so `is_alive` is false while it runs.

**Fix.** A thread runs for as long as `threading.enumerate` has it.

**Test.** The `thread.join()` case of `test_timeout_ends_the_work_before_the_nack` failed before.

**Open.** The same tester found an orphan of `os.system`, a `multiprocessing.Pool` that replaces its killed processes, and in Java a subprocess that starts between a scan and SIGTERM. No fix was tried. The first and the last have expected failures; the pool is a case of the daemon thread's.
