# Killing a command before its lease ends

## Problem

`lease run` and `work` run programs that know nothing of fencing tokens. If such a program runs on after the key has
a new holder, there are two writers. A loss listener in the JVM covers an unreachable cluster, but not a CLI that is
killed by the out-of-memory killer, stopped by Ctrl-Z or swapped out.

## Options

Only the last was built.

| Option | CLI killed | CLI frozen | Otherwise |
|---|---|---|---|
| `ProcessHandle.descendants()` in a loss listener | No | No | Misses orphans, and races with forks |
| `PR_SET_PDEATHSIG` | Direct child only | No | |
| A process that kills at the end of a pipe | Yes | No | |
| A second JVM that holds the deadline | Yes | Yes | Portable, but a JVM start for each task (53 ms for `java -version`) |
| A bash process that holds the deadline and the pipe | Yes | Yes | Needs `/proc` and `setsid`, so Linux only |

## Details that matter

- **Deadlines are absolute.** "5 more seconds" is wrong if the CLI pauses before it sends that. Both processes read
  `/proc/uptime`, and the CLI reads it before it asks the lease for its remaining time.
- **The command cannot start unguarded.** The CLI could die between starting it and reporting its ID. So the command
  writes its own ID and then checks a permit file, while the watchdog deletes the permit and then reads the ID.
- **A process group is not enough.** The first version killed one group. `timeout`, which is common in pipeline
  scripts, moves to a group of its own; a test showed it holding a file lock 20 s after the kill. The watchdog now
  kills the leader's group first, then scans `/proc` for the session's other groups. That takes 49 ms with 370
  processes, and each task pays it once. A cgroup would also catch daemons, but needs privileges.
- **A signalled command commits nothing**, even with status 0. Many programs exit with 0 on SIGTERM, and completing
  their task would lose the rest of its work.

## Result

TTL 5 s, with a second `lease run` waiting. The command logged the time every 5 ms. Three runs each, at a load
average near 90 on 32 cores, in seconds after the signal to the CLI:

| Signal | The command's last action | The next holder's first action |
|---|---|---|
| SIGKILL | 0.017, 0.020, 0.028 | 3.51, 3.52, 3.46 |
| SIGSTOP | 2.88, 2.86, 2.88 | 3.53, 3.52, 3.54 |

`CliJobsTest` checks the same without a clock: a grandchild holds a file lock, and the next holder must get it
without waiting.

The guarantee ends where the watchdog cannot run: in a paused virtual machine, or when it is killed together with
the CLI. Only the fencing token helps there.
