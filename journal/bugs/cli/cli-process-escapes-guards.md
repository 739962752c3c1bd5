# Open: a process of a command can outlive its lease

- Date: 2027-01-09

Models found both cases by reading, and reproduced them. The fencing token covers both.

## The process leaves the session

The guards find processes by their session, so a daemon is neither stopped nor killed.

A prototype outside the CLI made the supervisor a subreaper (`PR_SET_CHILD_SUBREAPER`), and killed its descendants when a command exited. That killed the daemon.
It also killed the daemon of another job, because an orphan does not show which job started it, and `work` runs several. It cannot act once the supervisor is killed or frozen.

These options were not built:

| Option | Why not |
|---|---|
| Follow the process tree across sessions | It misses a double fork. It would also continue the command of a nested `lease run`, whose own lease may have lapsed |
| Look for a variable in `/proc/*/environ` | `env -i` escapes it, and it kills daemons that jobs share, such as an SSH control master. Release 0.3.0 documents that those survive |
| A cgroup or a PID namespace | Needs privileges or delegation, which cron jobs and most containers lack |

Expected failure: `testing/known-issues/cases/cli_daemon_outlives_lease.py`.

## The CLI and its watchdog are both frozen

Only the kernel can act then. In a prototype, a POSIX timer with SIGCONT woke a process that SIGSTOP had frozen. But such a timer signals only its own process, and `exec` deletes it,
so the bash watchdog cannot have one. In the CLI it would undo Ctrl-Z. It needs a native watchdog for each platform, or a JVM for each task, and it would not help in a frozen cgroup.

Expected failure: `testing/known-issues/cases/cli_command_outlives_both_guards.py`.
