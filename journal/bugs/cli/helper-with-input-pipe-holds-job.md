# Open: `work` waits without limit for a helper that has a pipe as its input

- Date: 2027-01-10
- Summary: Such a helper cannot be told from an output filter that is waiting.

A model found it as a tester. A command left a service running whose standard input was a pipe, as is the default in Java. `work` took it for an output filter, and never committed.

| Option | Why it was not taken |
|---|---|
| Kill a filter that uses no CPU and does no I/O for a while | `psql -c 'copy ... from stdin'` looks the same while its server builds an index, and killing it would lose data under a committed task |
| Spare only those with a socket | The typical helpers, tunnels and display servers, have one too |
| Ask whether the pipe ever had data | Linux keeps no count, and a pipe's timestamps are too coarse to rely on |

None was built. A hang with a notice loses less than a silent kill.

**Test.** `GuardedCommandTest.killsAHelperThatNeverReadsItsInputPipe` is an expected failure.
