# A guarded command inherited bash's privileged mode

- Date: 2027-01-09

**Found by** a model, as a tester, before any release had it.

**Symptom.** If the caller exported `SHELLOPTS`, a bash script under `lease run` or `work` ran in privileged mode, and without the caller's options, such as `pipefail`.

**Cause.** The command [starts through `bash -p`](cli-command-loses-variables.md), which ignores `SHELLOPTS` and `BASHOPTS` and exports its own values.
The launcher had the same fault in 0.3.0: it added `errexit`, `nounset` and `pipefail`.

**Fix.** Both variables are read-only, so the start script and the launcher set the caller's options before `exec`. Passing them through `env` was
rejected, because its failure to start the command looks like the command's own.

**Cost.** With an exported `BASHOPTS` the script cannot set `execfail`. A command that exists but cannot be executed then uses its attempt.

A second tester found the same with an exported `SHELLOPTS` that has `errexit`, because bash then exits inside `exec`. The script now runs `exec` in an `eval` whose status is tested.

**Tests.** `CliJobsTest.commandGetsTheShellOptionsOfTheCaller`, `GuardedCommandTest.detectsAFailedStartWithExportedShellOptions`.
