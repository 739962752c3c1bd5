# Two wrong answers that earlier releases cause

Both are open. A model listed them by reading.

**A record of 0.1.0 matches any request with its ID.** That release stored the checksum of its internal command, including the encoded runs of an enqueue, and not of the public request.
Comparing it would need that release's encoders, and one differing byte would refuse the true retry of an applied request as a conflict, which is worse. The case needs an ID that is reused for another request
within 370 s of service across that upgrade. `KnownUpgradeIssuesTest` expects the failure.

**Failed attempt.** I computed that release's checksum over today's command, and compared it for the retries that `StoredBucketTest` sends to real buckets of 0.1.0. It matched for all 6 on keys, and for none of the
20 enqueues and 42 dequeues, which would have been refused. Comparing only on keys looks feasible, but was not built: that checksum includes `expected_version`, which a retry may now change.

**A server of 0.2.0 ignores gRPC fields that it does not know**, such as `priority`, `attributes` and a redrive's `message_ids`. It decodes the request before any later code sees it, so no change to the server can help.
The Java client and the CLI guard the redrive and versioned reads. They could guard the other two fields in the same way, and do not. No test shows it, because it needs the old binary.
