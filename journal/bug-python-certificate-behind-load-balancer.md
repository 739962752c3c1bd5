# One wrong certificate behind a load balancer ends a Python call

**Open.** A model noted it while it fixed [the case of several addresses](bug-python-certificate-refusal-ends-worker.md). A failed certificate check is final once every endpoint has failed it.
With one address, that is the first failure, although the next connection could reach a server with a valid certificate. The call raises `AccessDeniedError`, which ends a worker.

The client cannot tell one misconfigured server behind an address from a wrong CA or an expired certificate. Two changes were considered, and neither was built:

| Option | Verdict |
|---|---|
| Fail after several refusals in a row | A balancer that picks at random or by the client's address still produces them |
| Never fail an address that has passed the check before | After a certificate expires, workers would retry without end, where the documentation promises `AccessDeniedError` |

Test: `test_certificate_of_one_server_behind_a_load_balancer_is_not_final`, expected to fail.
