# The launcher failed with the caller's `noglob` or `failglob`

- Date: 2027-01-09

**Found by** a model, as a tester's lead.

**Symptom and cause.** Bash takes its options from an exported `SHELLOPTS` or `BASHOPTS`. The launcher finds the JDK and its jars with patterns, which `noglob` leaves unexpanded and `failglob` turns into errors.
By reading, `noclobber` also kept a checkout's launcher from opening its build lock.

**Fix.** Both launchers turn these options off, and restore the caller's before `exec`. It has no cost.
A tester then found that it still failed with `keyword` (`set -k`), and with `failglob` and a `*` in `WAYLINE_JAVA_OPTS`. The JVM's command line is now expanded before the options are restored.

**Test.** `CliJobsTest.commandGetsTheShellOptionsOfTheCaller`.
