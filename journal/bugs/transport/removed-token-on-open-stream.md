# A removed bearer token kept working on an open stream

- Date: 2027-01-09

A model, as tester, removed a token from the token file. An `Exchange` stream that always had a long poll open still enqueued 1,021 s later. The documents admitted 15 minutes.

**Cause.** A stream was authenticated once. A connection's drain only waited for its open calls, so overlapping calls kept it for ever, as they would an expired client certificate.

**Fix.** `ExchangeRpc` authenticates each batch, which costs one SHA-256 of the token for each batch, and so applies narrowed rights too. After its drain, a connection refuses new calls and streams.

The first idea was to answer `UNAUTHENTICATED`. That would have broken the documented rotation: the Java library sends a changed token only on a new connection, and does not retry
that code. So the call gets `UNAVAILABLE`, the connection drains, and only a new stream gets `UNAUTHENTICATED`. A call that was already open, such as a wait of up to 60 s, still ends normally.

**Test.** `OpenStreamCredentialsTest`; its three cases failed before the fix.
