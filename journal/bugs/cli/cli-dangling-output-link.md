# A job whose output was a dangling link was committed without it

- Date: 2027-01-09

**Found by** a tester, a model, on real processes.

**Symptom and cause.** A command ran `ln -s result.bin "$WAYLINE_NEW_STATE_FILE"`, whose relative target does not resolve from the job's directory. `Files.exists` follows links, so `work` completed the task and its follow-ups without the checkpoint, and exited with 0. `lease run` and the follow-ups file had the same mistake.

**Fix.** An output is absent only if the name itself is known not to exist. Otherwise it is read, and the failure of that read fails the job. The libraries open a path without a check. There is no cost.

**Test.** `CliJobsTest.danglingOutputLinkFailsTheJob`.
