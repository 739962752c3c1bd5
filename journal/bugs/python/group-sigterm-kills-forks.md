# A SIGTERM to a worker's process group hung a handler, or committed a partial result

- Date: 2027-01-10
- Summary: A handler's forks keep the worker's SIGTERM handler, and `terminate` ends them by a second signal.

A model found it as a tester of [the last fix](forks-inherit-sigterm-handler.md); 0.5.0 did not have it. During a graceful stop, `Pool.map` never returned, and a handler that did not check `exitcode` completed without the work of its forks.

**Cause.** That fix gave the forks `SIG_DFL`, and systemd signals every process of a service.

**Fix.** The forks keep the inherited handler. `terminate` first sends SIGURG, on which a fork that still has that handler ends itself by SIGTERM. A fork with a handler of its own is not affected.
Two options were rejected. A test of the sender needs `sigwaitinfo` and a blocked signal, which executed programs inherit. SIGKILL would skip a fork's own handler.

**Cost.** `terminate` takes effect only when the fork runs Python code or is in an interruptible call. As in 0.5.0, a plain `os.kill` with SIGTERM does not end such a fork, and after a timeout it lasts until the worker's SIGKILL.

**Test.** The `signal_fork` cases of `test_only_terminate_ends_a_fork` in `test_handler_process.py` failed before. Its other cases replace a test that asserted `SIG_DFL`, and terminate real forks.
