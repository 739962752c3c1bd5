# `task_timeout` could freeze a worker on Python 3.11

- Date: 2027-01-09

A model saw one worker of a tester's script hang. No stack was taken, so the link to this cause is inferred.

**Cause.** Before it interrupts a handler's thread, the timer calls `sys._current_frames()`. In Python 3.11.0 to 3.11.8 that call can collect garbage while it holds the interpreter's lock of threads, which the deallocation of a
`threading.local` needs (CPython issue 106883). Debian 12 has 3.11.2.

**Fix.** `get_thread_frame` disables the collector for that call. It has no cost.

**Test.** `test_frame_read_does_not_deadlock_in_a_garbage_collection` hung on 3.11.7 before the fix, so `clients/python/check` runs it on that version.

**Discarded version.** It kept the frames in a variable. That cycle kept every thread's variables alive, so a handler's unclosed file was not flushed, and its task completed with an empty state.
`test_frame_read_retains_no_variable_of_another_thread` covers that.
