# One wrong certificate behind a load balancer ended a Python worker

A model noted it while it fixed [the case of several addresses](bug-python-certificate-refusal-ends-worker.md). A failed certificate check was final once every endpoint had failed it.
With one address, that was the first failure, although the next connection could reach a server with a valid certificate.

**Fix.** Once a client has had any response (the first version needed status 200, which a tester's standby never got), it retries that failure until the call's `timeout`. **Cost.** If every certificate becomes invalid, `AccessDeniedError` comes that much later.

**Open** for a client's first call, which cannot tell one misconfigured server from a wrong CA, and for a call whose last attempt reaches that server.

Two options were rejected. A balancer that picks at random exceeds any small count of refusals. Retrying without end would hide an expired certificate.

**Test.** `test_certificate_of_one_server_behind_a_load_balancer_is_not_final`, whose case of a first call is expected to fail.
