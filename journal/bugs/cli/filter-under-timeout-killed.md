# `work` killed the output filter of a step under `timeout`

- Date: 2027-01-10
- Supersedes: output-filter-killed.md (the rule on process groups)

**Found by** a model, as a tester. The filter's output was lost, the task was committed, and `work` exited with 0.

**Cause.** Only a pipe's reader in the command's process group counted as a filter, and `timeout` and `set -m` start other groups.

**Fix.** It must be in the command's session. That still excludes a daemon that has called `setsid`. One that only starts a group, and reads a pipe for ever, now holds the job, with a notice.

**Test.** `waitsForTheOutputFilterOfAStepUnderTimeout` failed before.

**What remains.** A reader that opens a named FIFO itself is no filter, and is killed with a notice. The script must `wait` for it.
