# The start of a handler's process used its timeout, or an attempt

- Date: 2027-01-10
- Summary: A child imports the handler before the task's timer starts.

A model found it as a tester. Imports of 4 s made every attempt exceed a `task_timeout` of 3 s. A SIGTERM to the worker's process group during the imports made a dead letter of a task that no handler had seen.

**Cause.** The child started inside the timer, and protects itself from SIGTERM only after `spawn` has imported the main module.

**Fix.** The worker waits up to 5 minutes for the child to import the handler, and then starts the timer. A stop meanwhile refunds the task. A child that SIGTERM or SIGINT ends meanwhile is replaced.
Blocking those signals around the start was rejected: every thread and subprocess that an import starts would inherit the mask.

**Tests.** `test_imports_precede_the_timer` and `test_stop_signal_during_the_imports_uses_no_attempt` in `test_handler_process.py` failed before.
