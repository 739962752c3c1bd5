# An idle Python worker hung after one thread could not start

- Date: 2027-01-09

A model found it as a tester, with `RLIMIT_NPROC`, before any release had it. The worker logged nothing, took no task and ignored `stop`.

The poll's thread did not start, so its future never got a result. The cleanup could not start a thread either, and waited for that future on the worker's own thread.

A failed start now fails the future, and the worker logs it, pauses and polls again. It does not poll on its own thread, because it could not extend a task without another one.

Test: `test_idle_worker_polls_again_after_no_thread_could_start`.
