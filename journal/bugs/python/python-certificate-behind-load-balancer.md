# One wrong certificate behind a load balancer ended a Python worker

- Date: 2027-01-09

A model noted it while it fixed [the case of several addresses](python-certificate-refusal-ends-worker.md). A failed certificate check was final once every endpoint had failed it.
With one address, that was the first failure, although the next connection could reach a server with a valid certificate.

**Fix.** Once a client has had any response (the first version needed status 200, which a tester's standby never got), it retries that failure until the call's `timeout`. **Cost.** If every certificate becomes invalid, `AccessDeniedError` comes that much later.

**Second fix.** A client's first call, and a call whose last attempt reached that server during an outage, still raised `AccessDeniedError`. A new client now gives up after 32 refusals.
One that has had a response raises that error only if the call's attempts and the client's last 32 were all refused, and `UnavailableError` otherwise.
The first 32 refusals do not raise the backoff. A new client's are also outside the retry budget, with which a tester's worker of concurrency 16 took 28 s to report a wrong CA.
**Cost.** A wrong CA is reported after about 1 s and 32 handshakes for each call, not after one.

A random balancer with two wrong servers of three gives 32 refusals in a row twice in a million calls. A client that reaches only the wrong server still gets the error,
because it sees the same as with a wrong CA. Retrying without end was rejected: it would hide an expired certificate.

**Tests.** `test_certificate_of_one_server_behind_a_load_balancer_is_not_final`, `test_certificate_of_the_last_attempts_does_not_turn_an_outage_into_a_refusal`,
`test_new_client_reports_a_wrong_authority_without_a_retry_budget` and `test_call_with_one_attempt_does_not_take_one_certificate_for_all`.
