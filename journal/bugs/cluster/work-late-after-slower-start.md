# Work was more than 3 s late after a server's start

- Date: 2027-01-09

CI found it in two cases of `ResumptionTest`, before any release had it. The new checks at a server's start take about 1 s more than those of 0.3.0, which exposed two older delays.

| Case | Cause | Fix |
|---|---|---|
| A task came after 4,355 ms | A restarted server had opened its bucket but heard no heartbeat yet, and refused a call with "no reachable owner". It was the client's sixth refusal, so its backoff was 2.8 s | In its first second, a router holds a call until it knows an owner |
| A redelivery came 3,044 ms late | The key had moved just before its deadline. Its timer polled every 200 ms, and so passed the end of the grace period by 110 ms | The timer also fires at that end |

Both cases failed before, and the test is unchanged.

The test's 3 s are tighter than what the documents promise: a move just before a deadline alone gives 3 s of grace. With seeds 1 to 40 in place of the test's seed, the first case still exceeds it once (4 times before), and the second 3 times, by at most 85 ms (3 times before, by up to 906 ms).
In 0.3.0 neither does; its added server takes the key about 1 s earlier.

## The test was wrong

With 150 other seeds, 3 of 600 cases exceeded the 3 s, by up to 263 ms. The last added server still took roots at the deadline. A move gives holders 3 s, and the redelivery needs its commits after that.

The case is now two. In one, the servers have joined before the deadline, and the limit is 1.5 s; 600 cases took at most 1.2 s. In the other, two servers stop 2 s before it, and the limit stays 3 s; 283 cases took at most 2.7 s.
My first limits left out that 20 redeliveries take up to 1.2 s by themselves: 1 s for the first case, and a stop 1 s before the deadline in the second.
