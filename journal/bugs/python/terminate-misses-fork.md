# `with Pool()` in a handler hung now and then

- Date: 2027-01-10
- Summary: `terminate` repeats its signal until the fork has ended.

A model found it as a tester of [the last fix](group-sigterm-kills-forks.md); 0.5.0 has it too. In a worker with a SIGTERM handler, `Pool.terminate` hung within a few hundred tasks.

**Cause.** The fork ends in a Python-level handler. If the signal arrives just before the fork's `sem_wait`, that call is not interrupted, and the handler never runs. This is inferred from the fork's state: in a futex wait, with no signal pending.

**Fix.** A daemon thread repeats SIGURG after 50 ms, and then at doubling intervals for about 100 s, until the fork has an exit code.
A signal whose default action kills was rejected, because it would cut short a fork's own SIGTERM handler. Repeating it in `join` would miss a `join` that is already waiting.

**Cost.** One short-lived thread for each `terminate`. A fork in an uninterruptible C call still ends only after that call.

**Test.** The `terminate_fork_that_misses_a_signal` cases of `test_only_terminate_ends_a_fork` failed before.
