# Python reported an invalid token as an unknown outcome

- Date: 2027-01-09

**Found by** a model, as a tester. Through an HTTP proxy or on a server of 0.3.0, every `enqueue` with the caller's `request_id` and a token that was never valid raised `OutcomeUnknownError`.

**Cause.** There, a mutation's 401 [counts as unknown](../requests/retrying-proxy-hides-applied-call.md). That rule relied on the read of the cluster time to be refused first, but only a generated ID needed that read.

**Fix.** Every mutation needs a sample of the cluster time from the last minute. **Cost.** A client that uses only its caller's IDs makes about one more request a minute.

Java and the CLI are unchanged. As in 0.3.0, they report a refused token with the caller's ID as unknown even without a proxy, because an earlier call may have been applied.

**A bug of that fix**, which a model found as a tester: a proxy's own 401 to that read made the repeat of an applied call raise `AccessDeniedError`. With the caller's ID, a proxy's own refusal is unknown again.
A server's refusal stays `AccessDeniedError`, which is true of this call but does not settle an earlier one. A new client gets the same arguments and replies in a repeat as in a first call with an invalid token, so it cannot tell them apart.

**Tests.** `test_invalid_token_is_denied_through_a_proxy_with_the_callers_id` and `test_time_refused_by_a_proxy_is_unknown_only_with_the_callers_id`.
