# On Python 3.14 under gevent, the client's locks excluded nothing

- Date: 2027-01-10
- Summary: Under gevent, the client uses gevent's lock.

A model found it as a tester. Concurrent writes on one lease failed with `SUPERSEDED`. The lock for 3.14 extends `_thread.RLock`, which gevent does not patch, so all greenlets owned it together. Under gevent, the client now uses `threading.RLock`.

**Test.** `test_lock_excludes_other_greenlets` failed before on Python 3.14, with which `clients/python/check` runs it.
