# The CLI killed process groups in the wrong order after process IDs wrapped around

- Date: 2027-01-09

**Found by** the model that wrote the code, which recorded it as a limit. It was not reproduced with a real wrap-around.

**Symptom and cause.** The kernel continues a stopped group whose parent exits, so children must be killed first. New groups of one scan
were ordered by process ID. After a wrap-around a child came before its parent, and could run briefly without a lease.

**Fix.** A scan sorts the session's processes by their depth in the process tree. It reads `/proc/ID/stat` of each of them, five times a second.

**Tests.** `SessionKillerTest.ancestorsComeFirstAfterProcessIdsHaveWrappedAround` checks the sort. No test had covered the order of the pipes
that fire when the CLI is killed. `firstDescriptorThatTheKernelReleasesKillsTheChild` does, and fails when either order is reversed.

## Not fixed

These options were judged by reading; none was built.

| Gap | Why it stays |
|---|---|
| A process group under 0.2 s old survives when the CLI and its watchdog are killed together | Only the kernel can act then, and a pipe signals one known group. A third process moves the gap. A cgroup or PID namespace needs privileges. A seccomp filter against `setpgid` needs `no_new_privs`, which breaks `sudo`. |
| A process that leaves the session is neither stopped nor killed | A subreaper could follow its own descendants, but not a container or a service that the command starts, and not after its own death. It would also kill daemons that commands start on purpose. |
| Nothing acts while the CLI and its watchdog are both frozen | No process can. Only the fencing token helps. |
