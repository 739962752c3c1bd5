# Python code that held the GIL lost a plain lease

- Date: 2027-01-10
- Summary: A detached backup process, shared by all clients with equal settings, renews leases and tasks while their holder is stalled.

A model reproduced it with a lease of 3 s and a call that holds the GIL for 10 s. Another client gets the key while the call runs. The
holder's next `check_valid` raises `LeaseLostError`, and its writes are fenced, but its other effects are not. Tasks from `receive_task`
behave alike, and so do those of `run_worker` with an `SSLContext` or on another system than Linux.

Renewal is a Python thread. Only another process can renew meanwhile, as the backup process of `run_worker` does.

A prototype started that process for every lease. It kept a lease of 3 s through a call of 8 s, but it broke a program that works today: a parent that calls
`os.wait` until it has no children hung. It also added a process of 27 MB to each holder. A double fork would not help the first process of a container, which inherits orphans. In an embedded interpreter, such as uWSGI's, `sys.executable` need not be
Python. An `SSLContext` cannot be passed to a process at all.

## Fix

| Objection | Answer |
|---|---|
| `os.wait` hangs | A shell starts the process in the background, so it is not the holder's child. If the holder inherits it, it exits when it is the only child and a thread's `wchan` is `do_wait`. The holder restarts it within 5 s |
| A process for each holder | One for all clients with equal settings, which ends after 30 s without a lease. The memory is the price of the fix |
| `sys.executable` is not Python | Its name is checked, for `run_worker` too |

A start after 0.25 s, as for renewal threads, would spare short scripts the process. It was rejected, because the first statement under a lease can hold the GIL, and then nothing starts.
The process renews only while the holder's heartbeat is late, so an outage gets no second stream of retries. A closed client withdraws its leases from it, or they would never expire.

## What remains

A frozen or embedded interpreter has no Python to start, and an `SSLContext` cannot be exported. A fork without `exec` would serve both, but is unsafe in a process with threads, and retains the holder's memory.
Outside Linux the process has no `/proc` to tell a stopped holder from a stalled one; `ps` could, but no other system was available to test it.

Tests: `test_plain_lease_is_renewed_while_its_holder_has_the_gil`, whose case `frozen` is the expected failure, and the four that follow it.

An acquisition with its release took the holder's thread 525, 514, 552, 558 and 520 µs of CPU, against 657, 492, 472, 465 and 504 µs before, in alternating runs against a fake server on a shared machine.
The first one took 13 to 21 ms instead of 1 ms, on one core that it shared with the starting process.
