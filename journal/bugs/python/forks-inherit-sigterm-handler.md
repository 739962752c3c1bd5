# A handler hung when it left a fork pool

- Date: 2027-01-10
- Summary: A handler's forks get the default action for SIGTERM.

A model found it as a tester. `Pool.terminate` never returned, in both isolations, and the worker kept the key.

**Cause.** The pool's forks inherited a SIGTERM handler that does not exit: the application's, which sets `stop`, or the empty one of a handler's process.

**Fix.** A handler's fork gets `SIG_DFL` in place of the handler that was installed when the worker or the process started. One that the handler installs itself is kept.
The signal is blocked across the fork, because Python discards one that arrives before the fork's hooks have run.

**Cost.** A SIGTERM to all of a service's processes now ends these forks, as it ends any other subprocess.

**Test.** Both cases of `test_forks_do_not_inherit_the_sigterm_handler` in `test_handler_process.py` failed before.

That cost was a bug, so [another fix](group-sigterm-kills-forks.md) has replaced this one and its test.
