# Behind a proxy that retries, an applied call is reported as not applied

A model found it as a tester. It is open. One server applied an enqueue and crashed. The proxy repeated the request on another, which answered `UNAVAILABLE` until the client's timeout, because the store was down.
Python raised `UnavailableError`, and the message was delivered later. By reading, Java and the CLI do the same.

The client sees only a server's refusals, exactly as without a proxy, and that server cannot read the record.

I tried to end every such mutation as unknown, in Python. That removed the wrong answer, but also the documented result of every refused call: `UnavailableError`, which is status 85 in the CLI.
`test_refused_attempts_are_reported_as_not_applied` and two more tests failed, so I removed it. A fix that keeps both needs proof that nothing is between the client and the server,
such as the client's socket address in each refusal. That was not tried.

A call with the caller's own request ID already ends as unknown. The balancer files in `deploy/` pass on connections, and repeat no request.

`test_enqueue_is_unknown_if_only_the_retries_of_a_proxy_are_refused` is expected to fail.
