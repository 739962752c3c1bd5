# The clients' clocks and request IDs

- Date: 2027-01-08
- Summary: Which clocks the clients use for leases and request IDs, and how the CLI orders state writes.

## Leases and a suspended machine

`time.monotonic` and `System.nanoTime` stop while Linux is suspended. A laptop that slept for an hour woke with a lease that
both libraries called valid, until a renewal was refused.

| Option | Result |
|---|---|
| Also expire by the wall clock | A step by NTP would end every lease of a healthy process |
| `CLOCK_BOOTTIME` | Chosen for Python. Java 17 cannot read it without native code. |
| `/proc/uptime` at every check | Three system calls for each attempt and each `isValid`, and a resolution of 10 ms |
| `/proc/uptime` only after the wall clock has jumped against `nanoTime` | Chosen for Java: the wall clock says when to look, and the uptime how long the machine slept |

Timers stop during a suspension too, so both libraries wake at least once a second to report a loss. The tests substitute the
clocks; no machine was suspended.

## Cluster time

A generated ID carries the cluster time, extrapolated from the arrival of a sample, so it is never ahead of the server that
gave it. The sample expires a minute after it was requested, not after it arrived, which also bounds the lag when a process
pauses with the reply in its socket. Java refreshes in the background after 30 to 45 s. Python has no background thread for calls, and
pays one round trip a minute, without a store request.

The ID is generated just before the first transmission. It is replaced only if the server calls it too new and no attempt may
have been applied.

## The partition count is part of the ID

The plan was that a generated ID pins `partition_count`, and that a caller's ID leaves it 0. But the documented way to settle
an unknown enqueue is to repeat its generated ID, often from another process (`--request-id`). That repeat would have been routed
differently, missed the record and enqueued twice. The ID now ends in `-p` and the count, and both libraries read it back.

## Ordering the CLI's state writes

The CLI keeps no count between commands, so it reads the version and requires it.

| Source of the version | Result |
|---|---|
| `GetState` | Fails on a damaged value, which could then not be replaced. A deleted value has no version, and `expected_version=0` matches again after a later write and deletion. |
| `state_version` in `GetLease` | Chosen. For a key that never had state the CLI sends no precondition, which admits only the lease's first write. |

A repeat with `--request-id` reads the version that its own first attempt wrote. `expected_version` is therefore not part of a
request's fingerprint; otherwise the repeat would get `REQUEST_ID_CONFLICT` instead of the first result. The CLI does not read
again after `VERSION_MISMATCH`: a stalled command would then replace the write that overtook it.

An unordered first write counts as sequence 1, so the libraries start at 2. A holder can still give its token to a subprocess
and write after it.
