# A failed handler's work outlived its key after a hand-off

- Date: 2027-01-10

A model, as a tester, found three cases on real processes in which a second worker got the key while the first one's work still wrote.

| Case | Cause | Fix |
|---|---|---|
| Java: a `CompletableFuture`'s next stage, on another thread of the handler's pool | The busy threads were listed once | They are listed until none is busy twice in a row. A pool that the call created and others keep busy now holds the key until all its new threads are idle together |
| Python: `run_coroutine_threadsafe` | The task is created in a callback of the loop, where no application frame is on the stack | The function is wrapped, and names its coroutine to `create_task` |
| Python: a subprocess of a job, after `with Pool()` has terminated its workers | Workers carry no marker, because a pool can serve other handlers | They pass on a marker of their own, which counts only while nothing else has used the call's pools |

The new cases of `HandlerWorkTest` and `test_handler_work.py` failed without these fixes.
