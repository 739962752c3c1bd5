# Behind a proxy that retries, an applied call is reported as not applied

- Date: 2027-01-09

A model found it as a tester. One server applied an enqueue and crashed. The proxy repeated the request on another, which answered `UNAVAILABLE` until the client's timeout, because the store was down.
Python raised `UnavailableError`, and the message was delivered later. The client saw only a server's refusals, exactly as without a proxy, and that server could not read the record.

**Fix, in Python.** A transient refusal has a `Connection` header with the option `wayline-direct`. An HTTP proxy must remove that header, while a TCP load balancer or NAT passes it on.
Without its exact value, the client treats the attempt as unknown.

**Fix, in Java and the CLI.** HTTP/2 has no such header, but its SETTINGS frame also ends at a proxy. The client announces an unusual maximum header list size, and a server that receives it answers with the header `wayline-direct`.

Both clients apply the rule to `UNAVAILABLE`, a refusal of the ID's time included, to `OVERLOADED`, and to `UNAUTHENTICATED`, because servers load a changed token file at different times.

**Cost.** Through an HTTP or gRPC proxy, or from a server of 0.3.0, a mutation that is refused until its timeout ends as unknown. So does one with a token that was removed in the last minute;
after that, the client's read of the cluster time is refused before a mutation is sent. Python makes that read [also for the caller's own ID](../python/python-invalid-token-is-unknown.md).
A refused dequeue [is not resumed](../queues/refused-dequeue-ignores-timeout.md).

**Open** for a proxy that repeats requests and also forwards the `Connection` header or the client's SETTINGS. Such a proxy can send both ends the same bytes as a TCP load balancer, and the refusing server
cannot read the record, so neither end can tell the two apart. A call with the caller's own request ID ends as unknown. The balancer files in `deploy/` repeat no request.

It is also open for a repeat that gets `PERMISSION_DENIED`, because its server has a narrower scope for the token. The client gets the same bytes as for a token whose scope is wrong on every server, so a fix in the clients
makes every such write unknown.

**Failed attempt, for `PERMISSION_DENIED`.** I added that code to the rule in both libraries, marked status 403 as direct, and stopped Python's worker at a dequeue that ended so. I then used a wrong scope for 12 s against a server of 0.3.0,
whose refusals look like those through a proxy:

| Call | Before | With the change |
|---|---|---|
| `queue enqueue` | Status 84 | Status 86, which calls for a repeat |
| `work` and `lease run --wait` | Status 84 at once | Still retrying |
| `work`, on a task whose follow-up is outside the scope | 4 runs, with backoff | 115 runs, each refunded, so it never becomes a dead letter |
| The same in `run_worker` | 5 runs | 487 runs |

Each loop that repeats or refunds an unknown call would need the refusal's code, which Java's `Unknown` does not have. The first row would remain, as would an application's own loop, and that was
[a bug for an invalid token](../python/python-invalid-token-is-unknown.md). A wrong scope is ordinary use, while this bug needs a lost reply, a proxy that retries, and two different token files at once. So I undid the change.

**Failed attempt.** Ending every refused mutation as unknown also removed the documented `UnavailableError`, which is status 85 in the CLI. Three tests failed.
Comparing socket addresses was not built: it would have that cost behind every TCP load balancer and NAT.

**Tests.** `ProxyDetectionTest` uses nginx in both modes. The others are `RequestIdTest.enqueueIsUnknownIfOnlyTheRetriesOfAProxyAreRefused`, `LateRequestTest`,
`test_refused_token_or_id_time_does_not_settle_the_copy_of_a_proxy` and `test_enqueue_is_unknown_if_only_the_retries_of_a_proxy_are_refused`. In the last two, the open cases are expected to fail.
