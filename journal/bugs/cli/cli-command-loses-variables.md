# A command under `lease run` lost some of its environment

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom and cause.** Exported bash functions, and variables such as `my.var`, did not reach the command of `lease run` or `work`. A short `sh` script
starts the command, and dash drops every variable whose name is not an identifier.

**Fix.** That script runs in `bash -p`, which passes them on and does not use them. The watchdog already needed bash. A script without a `#!` line now runs in bash too.

**Test.** `GuardedCommandTest.passesOnExportedFunctionsAndVariablesOfAnyName`.
