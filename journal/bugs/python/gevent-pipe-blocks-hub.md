# Under gevent, a stopped child could block the whole worker

- Date: 2027-01-10
- Summary: The worker's end of the pipe to a handler's process yields to other greenlets.

A model found it by reading, as a tester of [an earlier fix](process-differs-from-thread.md). A message larger than the socket's buffer, to or from a child that a suspension had stopped, blocked the hub, and with it the renewals and the SIGCONT.

**Cause.** That fix made the pipe blocking, because `Connection` cannot use gevent's non-blocking sockets.

**Fix.** `CooperativeConnection` reads and writes with `gevent.os`. It overrides two private methods of `Connection`. The hub's thread pool was rejected, because it is small and also resolves names.

**Test.** `test_large_message_to_a_stopped_child_does_not_block_other_greenlets` failed before.
