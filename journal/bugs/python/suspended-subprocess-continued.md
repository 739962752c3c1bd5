# A stopped subprocess was continued beside the next holder

- Date: 2027-01-10
- Summary: A subprocess gets SIGCONT only after a renewal, and SIGKILL at once without a valid lease.

A model found it as a tester. A worker that was cut off had stopped its handler's subprocess. When the handler then raised, or the grace period ended, the subprocess got SIGCONT and SIGTERM, and wrote beside the new holder for 5 s.

**Cause.** The timer continued the processes unless the lease was lost, and a suspended lease is not.

**Fix.** They are continued only if a renewal has succeeded. After a handler's success, the timer waits for that, as the completion does. While it ends a handler's work, it sends SIGKILL whenever the lease is suspended or lost, as Java's worker does.

**Test.** Both cases of `test_stopped_subprocess_is_killed_without_running_again` failed before.
