# The worker's tracking kept a handler's results and descriptors

- Date: 2027-01-10
- Summary: Jobs are held by weak references.

A model found it as a tester. A handler that streamed 200 results of `executor.map` needed 981 MiB, against 45 in 0.4.0. Pools or `os.popen` in a loop ran out of descriptors. Submitting a proxy with `__getattr__` to an executor raised `TypeError`.

**Cause.** The worker kept each future, task, `Popen` and pool until a later cleanup or the call's end, and wrapped submitted functions with `functools.wraps`.

**Fix.** It keeps weak references, because whatever runs a job refers to it. A pool's owner is a record of its own, and each new pool drops the finished jobs of earlier ones. The wrapper reads no attribute of its function.

**Tests.** `test_object_that_the_handler_drops_is_collected` and `test_executor_accepts_a_proxy` failed before.
