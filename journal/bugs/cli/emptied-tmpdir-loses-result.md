# A command that emptied its `TMPDIR` was not committed

- Date: 2027-01-10
- Summary: The name of a command's private directory starts with a dot.

A model found it as a tester of [the last fix](tmpdir-ignored.md); 0.5.0 did not have it. After `rm -rf "$TMPDIR"/*`, `lease run` exited with 1 and committed nothing.

**Cause.** That deleted the guard's directory. **Fix.** The directory is hidden, so the pattern does not match it.

**Cost.** A command that deletes hidden files too, or `TMPDIR` itself, still fails with status 1. It needs a `TMPDIR` of its own, as in `lease run KEY -- env TMPDIR=scratch COMMAND`.

**Test.** `CliJobsTest.commandThatEmptiesTmpdirIsCommitted` failed before.
