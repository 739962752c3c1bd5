# One server with a fast clock advanced a running cluster's time

- Date: 2027-01-09

A model found it as a tester, on real servers. Two servers ran with correct clocks, and a third started.

| Case | Cause | Fix |
|---|---|---|
| Its clock was 2 hours ahead, and the store had an outage of 4 s. A delay of an hour ended after 9 s | Registration timed out after 3 s. The server then knew no peer and no saved time, took its wall clock unchecked, and spread it in heartbeats | A server joins only once it has written its process object, and has registered or read `clocks`. The timeouts of its start run from then, and not while the store is silent |
| Its clock was 0.95 s ahead. A delay of 20 s ended after 19.17 s | Any lead below 1 s was taken for the delay of a heartbeat | The lead must not exceed the measured round trip |

**Cost.** A server does not start while those requests fail.

**Failed attempt.** Always requiring `clocks` kept servers from starting without that object, as `KeyExpiryTest` showed.

**Test.** The two tests of fast clocks in `DelayClockTest` failed before.

[A server that reaches no peer](wrong-clock-shortens-delays.md) still depends on one listing to check its clock.
