# The store simulator

- Date: 2027-01-08
- Summary: One store model serves the simulation and real processes, with a durable log for `wayline dev`.

Every fault test and benchmark figure depends on the simulator. It has to be at least as harsh as the specified store,
the same in the deterministic simulation as on real processes, durable for `wayline dev`, and too fast to show in a result.

All figures come from a 32-core virtual machine that was shared with builds and other tests. The load average is given
with each, because it changed results by more than most code changes did.

## One model, with the scheduler as an argument

`SimulatedStore` draws a plan for a request when it arrives: when it applies, whether it applies, and what the caller
receives. It then follows the plan on the caller's `Scheduler`, which is virtual time or the connection's event loop.

The process shares one model under one lock. The alternative, a model for each event loop, needs two thread hand-offs for
each request. We did not build it: in a profile of 1 KiB requests on 2 cores, the code under the lock was 6.5% of the CPU
time, against 25% for `sendto` and `recvfrom`. Netty's HTTP codec was 9%, so we did not write our own parser either.

Where the workload schema is silent, we chose the harsher reading:

- An unknown outcome is always a timeout, never a quick 500, so it costs the server its whole timeout or a hedge.
- Half of the writes that fail with 500 or a reset are applied.
- A stale read of a pruned version answers 404, not the oldest version that remains.
- Each name in a bulk delete counts against the write limit.
- An opaque tag has 32 hexadecimal digits, so a client cannot recognize it by its form.
- Timers round up to 0.5 ms, so that many share a wake-up. Its gain was not measured by itself.

One choice is a guess in the other direction: a rate limit admits a burst of one second. With a quarter of a second
(875 writes), one bulk delete of 1,000 names would throttle its partition.

## The log

The first version (0139291) appended to new files and deleted old ones. A C probe of `pwrite` and `fdatasync` showed what
growing a file costs (µs of latency / µs of CPU, two runs, load 18):

| Write | Append | Overwrite | Overwrite with `O_DIRECT` |
|---|---|---|---|
| 4 KiB | 469, 517 / 175, 190 | 180, 207 / 60, 71 | 158, 190 / 57, 70 |
| 1 MiB | 1302, 1045 / 474, 507 | 581, 536 / 204, 210 | 471, 449 / 88, 93 |

So retired segments are now renamed and overwritten, and small writes extend the file with 256 KiB of zeros in advance.
The segment's ID is mixed into each checksum, so that old records in a reused file are invalid. Alternating runs on 2
cores, opaque tags, load 17 to 20:

| | Append | Overwrite | Mostly due to |
|---|---|---|---|
| 64 KiB PUT, MB/s | 195, 337, 321 | 566, 497, 482 | Reuse |
| 1 KiB PUT, one connection, requests/s | 1198, 1216, 1061 | 1414, 1490, 1524 | Either: the run cannot separate them |
| 1 KiB PUT, 256 connections, requests/s | 38141, 41640, 37178 | 40025, 45317, 43553 | |

We left out `O_DIRECT`. It would save another 0.1 core per GB/s, but reads would lose the page cache.

Compaction takes the emptiest segment that is under half live. Taking the oldest would make tombstones trivial, but would
copy every preloaded checkpoint once for each equal volume of root writes. Instead, a tombstone lives while any other
segment in the range of its name's versions exists.

The first recovery truncated the last segment at its first invalid record. That is right for a torn tail, but one flipped
bit would have dropped acknowledged writes in silence. A later valid record does not prove corruption, because a power
loss can persist one batch's pages in any order. Each record therefore carries the segment's synced size, and recovery
fails only if a later record shows that the invalid one had been synced.

Checks beyond the unit tests: `strace` shows `pwrite`, `fdatasync`, `sendto` in that order. Eight SIGKILLs during 39,855
writes and deletes (6.3 GB, 164 segments, 4 left at the end) lost and resurrected nothing. No real power loss was tested.

## Wrong guesses

- **Accepting connections on a busy event loop.** The p99 of the first 4 s with 256 new connections was 1070, 888 and
  968 ms. With a thread for accepting it is 315, 302 and 262 ms.
- **Off-heap bodies make G1's pauses negligible.** True for overwrites (8 to 13 ms). A young generation of 128 MiB cut the
  resident size from 1.3 to 0.5 GB with no gain in throughput (72k, 55k, 72k against 67k, 87k, 73k requests/s). But while
  1.7 million objects were created on 4 cores, pauses were 135 ms in the median and 355 ms at most, with 0.3 s of CPU each:
  more than the latency being simulated. ZGC paused 0.5 ms at most, and used 57 to 65 µs for each creation against 51 to
  58 (one run each, load 58 to 93). Local clusters use ZGC.
- **1 GB/s of writes on 2 cores.** MD5 hashes 650 MB/s on a core, so the limit is 580 to 770 MB/s. Bodies over 256 KiB are
  hashed on a worker pool, so it should rise with more cores; that was not measured.

The largest runs held 1.7 million objects, and 4.4 GB of bodies in 5.7 GB of memory. The latency that a client observes
under `s3-standard` was measured only at a load of 104, where it was about twice the profile's; the model's own
distribution is tested in virtual time.

## Local clusters

- A child halts when its standard input closes, which also covers SIGKILL of the parent. A stopped child cannot read, so
  SIGSTOP comes from a shell that sends SIGCONT when its own input closes. `PR_SET_PDEATHSIG` would need Linux, and fires
  when the spawning thread ends.
- Isolation and clock jumps wrap the core's ports in a launcher, so the server has no fault switch. Blocked peer messages
  are delayed until the partition heals, as with TCP, so old commands arrive late.
- Ports come from below the ephemeral range, so that no outgoing connection takes a killed server's port. A bound UDP port
  of the same number reserves it among concurrent test JVMs.
- The paused-holder test once failed with no output from the holder. Its exit status was 129: the test ran in the
  background, and the stopped process got SIGHUP when the launching shell exited. That reproduces at will, and never in
  the foreground. The test now reports the exit status.

## The fault tests detect faults

The tests in `integration/.../faults` found no bug in the core, so we checked that they can, with temporary mutations:

| Mutation | Failing tests |
|---|---|
| Request records are ignored | `UnknownOutcomeTest`, 4 of 4 |
| A reply does not wait for its CAS | `StaleOrAbsentStoreTest` with stale reads, 2 of 2 |
| Envelope and chunk checksums are not verified | `CorruptionTest`, 4 of 4 |
| The token is not compared | `PausedHolderTest` with a successor, 2 of 2 |
| The log drops every tombstone at once | `ObjectLogTest` with restarts, 3 of 3 |
