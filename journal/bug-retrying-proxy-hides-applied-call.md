# Behind a proxy that retries, an applied call is reported as not applied

A model found it as a tester. One server applied an enqueue and crashed. The proxy repeated the request on another, which answered `UNAVAILABLE` until the client's timeout, because the store was down.
Python raised `UnavailableError`, and the message was delivered later. The client saw only a server's refusals, exactly as without a proxy, and that server could not read the record.

**Fix, in Python.** A transient refusal has a `Connection` header with the option `wayline-direct`. An HTTP proxy must remove that header, while a TCP load balancer or NAT passes it on.
Without its exact value, the client treats the attempt as unknown.

**Cost.** Through an HTTP proxy, or from a server of 0.3.0, a mutation that is refused until its timeout ends as unknown.

**Open** for Java and the CLI, because HTTP/2 has no such header. In Python, it remains for a proxy that forwards the header, and if every attempt is refused for the time in its ID.
A call with the caller's own request ID ends as unknown. The balancer files in `deploy/` repeat no request.

**Failed attempt.** Ending every refused mutation as unknown also removed the documented `UnavailableError`, which is status 85 in the CLI. Three tests failed.
Comparing socket addresses was not built: it would have that cost behind every TCP load balancer and NAT.

**Tests.** `test_enqueue_is_unknown_if_only_the_retries_of_a_proxy_are_refused` and `LateRequestTest`. The former's case of a forwarded header is expected to fail, as is Java's
`RequestIdTest.enqueueIsUnknownIfOnlyTheRetriesOfAProxyAreRefused`.
