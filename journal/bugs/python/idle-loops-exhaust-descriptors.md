# An idle worker of 20 queues used all 1,024 descriptors

- Date: 2027-01-10
- Summary: A loop no longer keeps its thread's list of children open.

A model found it as a tester. A `Worker` has one loop for each queue and unit of concurrency, and each kept a file of `/proc` open, to save its opening for each task. That optimization is removed.

**Cost.** One `open` and `close` for each task.

**Test.** `test_idle_loop_holds_no_descriptor` failed before.
