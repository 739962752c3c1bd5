# A graceful stop used attempts of tasks that no handler saw

- Date: 2027-01-09

**Found by** a model, as tester of the Java client and the CLI.

**Symptom.** SIGTERM to `wayline work`, or to a Java worker with `drain` in a shutdown hook, made 1 to 4 dead letters with
`max_attempts=1` while tasks were arriving. No fault was needed.

**Cause.** An interrupt cancelled the open dequeue and gave its late deliveries back in the background, but nothing waited for that. A
claim that was being committed was delivered to a process that had exited. A cancelled call also ended its retries, so an attempt with an
unknown outcome was never settled. `lease run`, `lease acquire`, `queue dequeue` and `state restore` had the same gap after a signal.

**Fix.** `OpenReturns` tracks each interrupted call together with the return of its grants, and every other return that nobody waits for.
A worker's threads and `WaylineClient.close` wait for them, also with the interrupt status set. An interrupted call retries an unknown
attempt without a wait, to learn its receipt. The CLI's shutdown hook closes the client.

**Cost.** A stop takes one more round trip, and up to 10 s more when no server answers. A grant that is not settled by then expires.

**Test.** `StopTest`.
