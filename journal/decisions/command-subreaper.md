# A subreaper for each guarded command

- Date: 2027-01-10
- Summary: Each command of `lease run` and `work` has a parent that adopts its orphans, and inherits what it would under `flock`.
- Supersedes: cli-process-escapes-guards.md, cli-command-loses-variables.md

## Problem

The guards found a command's processes by their session, so a daemon outlived the lease. A model, as a tester, also found zombies under a container's PID 1, and a CLI that did not start under a job's `JAVA_TOOL_OPTIONS`.
Going through the rest of what a process inherits showed more, each seen with 0.4.0:

| Caller | The command got |
|---|---|
| `lease run k -- cat <(echo text)` | "No such file": `ProcessBuilder` closes every descriptor above 2 |
| `ulimit -S -n 300` | 20,000: the JVM raises the limit |
| Ignored SIGPIPE and SIGQUIT | Their defaults: the JVM handles both |
| A terminal | No `/dev/tty`, so no password prompt |

## Options for finding the processes

Only the last was built.

| Option | Why not |
|---|---|
| The JVM as the subreaper | An orphan does not show which of several jobs started it. Its environment is no proof, since daemons overwrite that with their title. |
| An unused resource limit as a marker | The command would see it, and a nested `lease run` would replace it |
| The command itself as the subreaper | It would get children that it does not reap, and lose them when it exits |
| Perl, or a compiled helper | A new dependency, or an archive for each platform |
| A second JVM that calls `prctl` and `exec` | A JVM start for each task |
| `clone`, with a list of contexts that call `prctl` and `execvpe` | Chosen |

Only the child can make itself a subreaper, `posix_spawn` has no attribute for it, and no Java code can run after `fork`. But `clone` takes a C function, and `setcontext` follows the `uc_link` of contexts from
`makecontext`. So the child makes any sequence of C calls without entering the JVM. That needs glibc and the layout of `ucontext_t`, so other platforms get `posix_spawnp` and only the session.

The child becomes a bash script that starts the command and waits. It is not the watchdog, because bash cannot portably wait for a child and a pipe at once. The guards skip the subtree of a nested guard: the outer watchdog must not
continue a command whose own lease has lapsed.

A cgroup adds processes of other users. It is used only with systemd's `user.delegate` attribute, because root can write to cgroups that nobody delegated. The test sets that attribute on a cgroup of its own; no test ran under systemd.

## The terminal

| Option | Verdict |
|---|---|
| The caller's process group, as with `flock` | Rejected: `fg` would continue a command whose lease has lapsed, and the kernel's kill needs a group |
| A group that takes the terminal at its start | Rejected: it stops a pager in the same pipeline |
| A group that takes the terminal when SIGTTIN or SIGTTOU stops it | Chosen. Only the watchdog ever sends it SIGCONT. |

`lease run` now ends by the signal that interrupted it, because bash continues a loop after a child that merely exits with 130.

## Cost

Alternating runs, at load averages of 80 to 120 on 32 cores, so only the CPU times say much:

| Run | 0.4.0 | With the subreaper | Also with `lease run` in the class cache's training |
|---|---|---|---|
| `lease run k -- true`, wall s | 0.63, 0.74, 0.72 | 0.81, 0.91, 0.91 | 0.74, 0.78, 0.78 |
| The same, user CPU s | 1.31, 1.44, 1.32 | 1.75, 1.93, 1.85 | 1.66, 1.72, 1.59 |
| `work` on 50 messages, wall s | 3.4, 3.8, 3.0 | 4.7, 5.1, 4.1 | Not run |

A task costs about 25 ms more, which includes its share of the start. It has one more bash, and its end is polled.

## What remains

A process of another service, of another user without a cgroup, or under a frozen CLI and watchdog. Signal 33, which glibc reserves, is no longer ignored in the command if it was in the caller; that failed the first version of `CliProcessTest`.
