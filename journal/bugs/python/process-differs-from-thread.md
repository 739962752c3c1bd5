# Handlers had other results in a child process

- Date: 2027-01-10
- Summary: Permanent errors, spans, views and `with task:` work in a child process.

A model found it as a tester. Four things worked only with `isolation="thread"`.

| Symptom | Cause | Fix |
|---|---|---|
| `permanent_errors` missed `HTTPError`, which was retried without end | Pickle cannot rebuild it, so its copy had only a base class | The child also sends the names of the original's classes |
| Follow-ups lacked the handler's span | The worker's process called the injector | The child calls it, if it can be pickled |
| A `memoryview` body crashed the child | Pickle refuses it | It is sent as bytes |
| `with task:` raised | The remote task had no `__exit__` | It is forwarded |

**Tests.** `TestEachIsolation` in `test_handler_process.py` runs each case in both isolations. Its process cases failed before.
