# After an interrupted call, a child process got the previous call's replies

- Date: 2027-01-10
- Summary: A child exchanges each call on a thread of its own, and cancels one that is interrupted.

A model found it as a tester. A handler limited a step with `signal.alarm`. After an alarm during `write_state`, each call returned the previous call's result.

**Cause.** The handler's thread sent and received on the pipe, so an exception left the reply unread.

**Fix.** A short-lived thread exchanges each call, in order. Call numbers alone were rejected: an exception can also come in the middle of a message.
The worker would still have finished the interrupted call, and replaced or uploaded a file that the handler had taken back. So the child sends the call's number on a second pipe, which cancels it as in `wayline.aio`.

**Cost.** One thread start for each call on the task, and one descriptor for each child.

**Test.** `test_interrupted_call_leaves_no_reply_and_changes_no_file` in `test_handler_process.py` failed before.
