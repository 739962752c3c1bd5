# The repeat of an unknown state write exited with 85

- Date: 2027-01-09

**Found by** a model, as tester of the CLI.

**Symptom.** `state put` exited with 86, and was repeated with its `--request-id` while the servers were still down. The repeat exited
with 85, which means not applied, although the first attempt had been applied. `state delete` did the same.

**Cause.** Both commands read the key's version before they write, and that read's failure became the exit status. The Java library had a
rule for such reads in `updateSettings` and `redriveMessages`, but only for retryable failures, so a refused bearer token gave `Refused`.

**Fix.** One rule, `Failures.toMutationFailure`, serves all of them: with the caller's request ID, a failed read is `OUTCOME_UNKNOWN`,
unless it says that the name is invalid or that the queue does not exist. It costs nothing.

**Test.** `ExitStatusTest.repeatWhoseReadFailsStaysUnknown`.
