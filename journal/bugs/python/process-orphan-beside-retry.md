# A failed child's orphan ran beside the retry

- Date: 2027-01-10
- Summary: The session of a handler's process counts as its work.

A model found it as a tester. With `isolation="process"`, the job of `subprocess.run(..., shell=True, env=..., timeout=1)` outlived its attempt.

**Cause.** An explicit `env` had no marker, because only the worker's process wrapped `Popen`. The orphan was no descendant either.

**Fix.** The child leads a session, and the worker and its backup process end every process in it. The child also marks an explicit `env`, for a subprocess that starts its own session.

**Test.** Both cases of `test_orphan_ends_before_the_nack` in `test_handler_process.py` failed before.
