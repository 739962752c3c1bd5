# `wayline dev` waited for a process that had reused a dead server's ID

- Date: 2027-01-10

A model that tried the manual killed a server of `wayline dev`, and later sent `dev` a SIGTERM. It did not exit, and a thread dump showed it in `Process.onExit().join()`.

**Cause.** For a child that has already been reaped, the JDK's `onExit` waits for whichever process has that ID now. A busy machine with 32,768 IDs reuses one within minutes.

**Fix.** `ChildProcess`, and the CLI's `GuardedCommand`, call it only for a live child.

**No test.** Forcing the reuse needs a PID namespace, and so privileges. A small program in one showed the JDK's behaviour, and that `isAlive` is not misled.
