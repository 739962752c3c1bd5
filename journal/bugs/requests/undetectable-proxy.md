# Behind an undetectable proxy, an applied call can look not applied

- Date: 2027-01-10
- Summary: No protocol can tell such a proxy's repeat from a direct refusal, so `assume_proxy` stays the operator's choice.

This is the case that [the last fix](denial-through-a-proxy.md) left. A model tried to close it, and found that no client can.

Take two histories. In the first, the client's request reaches server B, which is cut off from the store and from its peers, and refuses it.
In the second, a proxy first copies the request to server A, which applies it, and drops that reply. It then passes the same bytes on to B, over the client's usual connection, and returns B's bytes unchanged.

B and the client receive the same bytes in both, so the client reports the same outcome in both. "Not applied" is wrong in the second. The only outcome that is right in both is "unknown", for every refusal that is made without the request's record.

| Attempt | Why it fails |
|---|---|
| A nonce and a request counter for each connection, echoed in the refusal | The applied copy can use another connection, as with any proxy that pools them |
| The refusal echoes the peer's address, which the client compares with its own | A TCP load balancer or NAT changes it too, and a transparent proxy does not |
| B looks for the record before it refuses | It refuses because it cannot reach the record, or may not read it for this caller |
| The client repeats the call until a server settles it | It does so already, until its timeout |
| TLS from the client to the server | It excludes such a proxy, but the client cannot know who holds the certificate's key |

So the choice is between reporting every such refusal as unknown, and knowing that no such proxy exists. `assume_proxy` is the first. As the default, it would end the promise that a TCP load balancer changes no outcome, and no write could be reported as refused for overload or a wrong token.

**Test.** The last case of `test_enqueue_is_unknown_if_only_the_retries_of_a_proxy_are_refused` stays an expected failure.
