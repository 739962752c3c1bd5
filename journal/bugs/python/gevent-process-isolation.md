# Under gevent, a child process could not call its task

- Date: 2027-01-10
- Summary: The pipe to a handler's process is set to blocking.

A model found it as a tester. Each call failed with `BlockingIOError`, because `multiprocessing` makes its pipe with gevent's `socketpair`, whose descriptors do not block. Both ends are now set to blocking, and each side polls before it reads, so that other greenlets run.

**Test.** The process case of `test_handler_calls_its_task_and_returns_finished_greenlets` failed before.
