# Killing a command before its lease ends

- Date: 2027-01-08
- Summary: A watchdog process kills a command before its lease ends, even if the CLI is killed or frozen.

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

## When the watchdog is killed too

Killing every process that matches `wayline` hits the CLI and the watchdog, whose arguments name the job's directory, and
not the command. The command then ran on beside the next holder. A third process would only move the problem, so the
kernel has to do it.

| Option | Why not |
|---|---|
| `PR_SET_PDEATHSIG` | Reaches only the direct child, which is usually a shell |
| A PID namespace | Needs privileges or user namespaces, and changes the process IDs that the command sees |
| The hang-up of a controlling terminal | SIGHUP can be ignored, and programs behave differently with a terminal |
| A pipe with `O_ASYNC`, `F_SETOWN` of the group and `F_SETSIG` of SIGKILL | Chosen |

The CLI holds both ends of the pipe, so the command inherits nothing and cannot disarm it. When the CLI ends, the kernel
closes one end, which is an I/O event for the other. The command starts only after that is set up. A pipe covers one
group, so the CLI looks for new groups of the session every 200 ms, with `getsid` for each entry of `/proc`. The same scan
replaces the bash scan at the end of each task.

The guarantee ends where neither process can run and the CLI still exists, as in a paused virtual machine. Only the fencing token helps there.
