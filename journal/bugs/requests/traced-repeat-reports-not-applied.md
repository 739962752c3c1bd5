# With tracing, the repeat of an applied enqueue was reported as not applied

- Date: 2027-01-10
- Summary: A client keeps the trace context of an unknown enqueue for its repeat.

A model found it as a tester. After an unknown enqueue, the documented repeat under its generated ID got `REQUEST_ID_CONFLICT`, although the message was in the queue.

**Cause.** Both libraries added the trace context only to a call without a request ID, and the record's fingerprint covers attributes.

**Fix.** A client keeps the contexts of its last 4,096 unknown enqueues by ID, and adds the same one to the repeat. If a traced client has no context for a generated ID, as after a restart, it reports a conflict as unknown.

Leaving the trace attributes out of the fingerprint was rejected. A record of 0.5.0 has the fingerprint with them, so that fix would fail during an upgrade, and until the feature level rises. The client's fix works with every server.

**What remains.** A client without an injector, or a library of 0.5.0, that repeats a traced call still gets the conflict.

**Tests.** `TracingTest` and `test_tracing.py` failed before.
