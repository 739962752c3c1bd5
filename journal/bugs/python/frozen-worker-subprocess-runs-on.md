# A frozen worker's subprocess ran beside the next holder

- Date: 2027-01-10
- Summary: The backup process stops a frozen worker's subprocesses.

A model found it as a tester. With `isolation="thread"`, a subprocess ran on for as long as its worker was stopped by SIGSTOP.

**Cause.** The backup process acted only on a handler's own process, and ignored the call's marker.

**Fix.** It stops the marked processes before the lease runs out. It continues them once the task is renewed, and kills them once it has ended. Killing them at once was rejected: a handler that resumes and ignores an exit status would complete without their work.

**Test.** `test_subprocess_is_stopped_while_its_worker_is_frozen` failed before.
