# Two wrong answers that earlier releases cause

Both are open. A model listed them by reading, and I tried no fix.

**A record of 0.1.0 matches any request with its ID.** That release stored the checksum of its internal command, including the encoded runs of an enqueue, and not of the public request.
Comparing it would need that release's encoders, and one differing byte would refuse the true retry of an applied request as a conflict, which is worse. The case needs an ID that is reused for another request
within 370 s of service across that upgrade. `KnownUpgradeIssuesTest` expects the failure.

**A server of 0.2.0 ignores gRPC fields that it does not know**, such as `priority`, `attributes` and a redrive's `message_ids`. It decodes the request before any later code sees it, so no change to the server can help.
The Java client and the CLI guard the redrive and versioned reads. They could guard the other two fields in the same way, and do not. No test shows it, because it needs the old binary.
