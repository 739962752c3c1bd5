# A failed task waited for ever for an unrelated program

- Date: 2027-01-10
- Summary: A process that the JVM's own parent may have started is awaited only for the kill delay.

A model found it as a tester. A container's supervisor restarted another program during a handler's call. That program looked like an orphan of `timeout`: a group leader in the JVM's session, whose parent is PID 1.

**Fix.** If that parent is the JVM's own, the wait ends after the kill delay. Ignoring such processes was rejected, because under an init such as `tini` they are real orphans.

**Cost.** In that setup, an orphan that leads a process group keeps the key for 30 s instead of without limit.

**Test.** `HandlerWorkTest.programThatTheContainersSupervisorStartsDoesNotKeepTheKey` failed before. It needs the right to create a PID namespace.
