# The launcher failed with the caller's `noglob` or `failglob`

**Found by** a model, as a tester's lead.

**Symptom and cause.** Bash takes its options from an exported `SHELLOPTS` or `BASHOPTS`. The launcher finds the JDK and its jars with patterns, which `noglob` leaves unexpanded and `failglob` turns into errors.
By reading, `noclobber` also kept a checkout's launcher from opening its build lock.

**Fix.** Both launchers turn these options off, and restore the caller's before `exec`. It has no cost.

**Test.** `CliJobsTest.commandGetsTheShellOptionsOfTheCaller`.
