# The jobs of a gevent pool ran beside the key's next holder

- Date: 2027-01-10
- Summary: Greenlets that a pool's `map` spawns, and jobs of gevent's thread pool, are the handler's work.

A model found it as a tester. After a timeout, the jobs of `Pool.map`, `imap_unordered` and the hub's thread pool ran on.

**Cause.** A greenlet counted only if its spawner's stack had a frame of the application, but `map` spawns from greenlets that run only gevent's code. The thread pool was not wrapped.

**Fix.** Such a spawner passes on whether it is the handler's work. The first attempt recognized only the class behind `imap`, and missed `map`, which has a plain greenlet in between. `ThreadPool.spawn` is wrapped.

**Test.** Six new cases of `test_timeout_ends_a_handler_under_gevent` failed before.
