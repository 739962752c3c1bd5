# Two wrong answers that earlier releases cause

- Date: 2027-01-09

A model listed them by reading. The first is fixed for leases and state; the rest is open.

**A record of 0.1.0 matched any request with its ID.** That release stored the checksum of its internal command, including the encoded runs of an enqueue, and not of the public request.
One differing byte would refuse the true retry of an applied request as a conflict, which is worse. The case needs an ID that is reused for another request within 370 s of service across that upgrade.

**Fix, for leases and state.** Their commands still have that encoding, so `Format1Fingerprints` computes the old checksum. It includes `expected_version`, which a retry may change. An applied write had none, 0, or the version before
its result, so all three are tried. `StoredBucketTest` reuses IDs in real buckets of 0.1.0. A script also recorded 21 calls on a server of 0.1.0 and sent each under the other IDs: 389 of 418 got the conflict, and none did before.
Every unchanged retry got its first result.

**Open.** The other 29 were writes under an ID whose record is `FENCED` or `SUPERSEDED`, and got that refusal. The refused write can have had any `expected_version`, and some 64-bit value matches every checksum.
Calls on queues are not compared either. `Format1RecordTest` expects both failures.

**Failed attempt.** The old checksum over today's command matched for none of the 20 enqueues and 42 dequeues that `StoredBucketTest` retries, which would have been refused.

**A server of 0.2.0 ignores gRPC fields that it does not know**, such as `priority`, `attributes` and a redrive's `message_ids`. It decodes the request before any later code sees it, so no change to the server can help.
The Java client and the CLI guard the redrive and versioned reads. They could guard the other two fields in the same way, and do not. No test shows it, because it needs the old binary.
