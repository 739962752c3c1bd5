# A denial of a proxy's repeat was reported as not applied

- Date: 2027-01-10
- Summary: A write's `PERMISSION_DENIED` through a proxy is an unknown outcome that keeps its code, and an option covers proxies that cannot be detected.

These were the two cases that [the first fix](retrying-proxy-hides-applied-call.md) left open. Its attempt at `PERMISSION_DENIED` failed because the outcome lost the code: workers refunded and repeated a denied task up to 487 times in 12 s.

The outcome and the code are now separate. Java returns `Unknown` with the denial's code, and Python raises an error that is both an `OutcomeUnknownError` and an `AccessDeniedError`. Waits and workers stop at the code, and a denied completion uses its attempt. The CLI exits with 86, and its message names the denial.

My first version kept the code for any unknown call whose last attempt was denied. That would have changed calls that 0.4.0 reports as `OUTCOME_UNKNOWN`, such as a lost reply followed by a denial, and a program that tests the code would take them as not applied. The code is kept only if the proxy is the sole doubt.

A proxy that forwards the `Connection` header or the client's HTTP/2 settings looks like a TCP load balancer to both ends. Only its operator knows, so `assume_proxy` is an option. As a default it would make every refused write unknown, also without a proxy.

Tests: `test_denied_completion_through_a_proxy_uses_its_attempt`, `test_enqueue_is_unknown_if_only_the_retries_of_a_proxy_are_refused`, `RequestIdTest`, `WorkerTest.denialThroughAProxyIsUnknownButStopsTheWorker`.
