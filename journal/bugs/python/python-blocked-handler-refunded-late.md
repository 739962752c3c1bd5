# Open: a handler that blocks on a thread is refunded late

- Date: 2027-01-09

A model found it by reading, and its test reproduces it. With `concurrency` above 1, a handler that is in a blocking call when its
`grace_period` ends gets the interrupt only after that call. Its task is refunded then, or when its validity ends. If SIGKILL comes
first, the attempt is used.

CPython cannot interrupt a blocking call on another thread than the main one. An earlier refund would give the key to another worker
while the call still acts under a validity that the handler was told, so it would trade an attempt for exclusivity. Give blocking calls a
timeout, or use `concurrency=1` on the main thread.

| Failed attempt | Result |
|---|---|
| Signal the handler's thread after setting the exception | `time.sleep`, `Event.wait` and `subprocess.run` each took their full 2 s. CPython repeats the call after `EINTR`, and checks for signals only on the main thread |
| Refund at once, with a delay until the validity ends | The delay hides only the message. On a real server, its key could be acquired 10 ms later |

Only `Nack` refunds an attempt, and it frees the key. A fix needs a new operation that refunds a delivery and keeps it, with a stored mark against a second refund. That was not built.

Expected failure: `test_handler_that_blocks_on_a_thread_is_refunded_after_its_grace_period`.
