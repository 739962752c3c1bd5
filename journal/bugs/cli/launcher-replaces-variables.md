# The launcher replaced exported variables

- Date: 2027-01-09

**Found by** a model, as a tester of [the fix for shell options](cli-command-inherits-shell-options.md).

**Symptom.** A command under `lease run` or `work` saw `option=pipefail` where its caller had exported another value. Release 0.3.0 did the same to `root`, `launcher`, `class_path` and others.

**Cause.** An assignment in a shell script changes an inherited variable of that name, which stays exported.

**Fix.** The global variables of both launcher scripts have the prefix `wayline_`, as that of the command's start script has. The other variables are local or in subshells.

**Test.** `CliJobsTest.commandGetsTheVariablesOfTheCaller` failed before.
