# One wrong certificate and an outage ended every Python worker

- Date: 2027-01-09

A model found it as a tester. With a wrong certificate on one of three servers, a store outage of 15 s ended `run_worker` with `AccessDeniedError`.

A failed certificate check was final once the call had made as many attempts as there are endpoints, whatever had ended those.

It is now final only once every endpoint has failed it in that call, and counts as `UNAVAILABLE` until then. The cost is that a call waits for its timeout
if its certificate is wrong and one server is down. One address, such as a load balancer's, has [its own fix](python-certificate-behind-load-balancer.md).

Test: `test_certificate_of_one_server_does_not_turn_an_outage_into_a_refusal`.
