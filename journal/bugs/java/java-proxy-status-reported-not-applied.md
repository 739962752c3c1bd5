# The Java client took a proxy's HTTP status for a refusal

- Date: 2027-01-09

**Found by** a model that read the Java client for a mistake that had been reproduced in the Python client.

**Symptom and cause.** A proxy's 408 was already unknown, and so was every end of an `Exchange` stream. But any other 4xx on a streamed
`PutState` became a refusal: 404 or 400 was `INVALID_ARGUMENT` at once, and 429 counted as not applied. A proxy that retries may have
forwarded the write before it answers so. Every `wayline state put` takes this path.

**Fix.** No answer of a proxy settles a write. 401, 403 and 413 end the call as `Unknown`, with the status in the message; the others are
retried under the same ID. Staging is the exception, because it publishes nothing. As an unknown outcome, a checkpoint that is too large for
the proxy would make `wayline work` refund and run its task without end.

**Cost.** `state put` through a proxy that refuses its size exits with 86 instead of 2.

**Tests.** `StateTransferTest.proxysHttpRefusalIsNotRetriedAndSettlesNoWrite` and `proxysTransientAnswerIsRetried`.
