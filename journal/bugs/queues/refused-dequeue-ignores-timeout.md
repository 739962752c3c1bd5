# A refused dequeue ran 5 minutes past its timeout

- Date: 2027-01-09

**Found by** a model, as a tester. During a store outage, `work --wait 1s --timeout 3s` ended after 304 s on a server of 0.3.0. A proxy had the same effect, also in Python.

**Cause.** Such a refusal [counts as unknown](../requests/retrying-proxy-hides-applied-call.md), and every unknown dequeue got the resume timeout.

**Fix.** A dequeue gets it only if an attempt's result was lost: the attempt had no response, a proxy's own, or `OUTCOME_UNKNOWN`. A refused one still ends as unknown.

**Cost.** If a proxy repeats an applied dequeue and servers refuse it until the timeout, the message is delivered again after its visibility timeout, and has used one attempt.

**Tests.** `RequestIdTest.dequeueThatIsRefusedThroughAProxyEndsAtItsTimeout` and `test_dequeue_that_is_refused_through_a_proxy_ends_at_its_timeout`.
