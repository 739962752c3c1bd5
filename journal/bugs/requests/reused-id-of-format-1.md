# The last cases of data from earlier releases

- Date: 2027-01-10
- Summary: Enqueues, dequeues and refused writes now conflict with another request's record of 0.1.0; three other cases have no fix.

Another enqueue under an ID that 0.1.0 had recorded was acknowledged, and not stored. [An earlier attempt](requests-of-old-releases.md) matched none of the real records, because it took the checksum of today's whole command.
The source of 0.1.0 shows that its command is today's without the later fields. With those omitted, every retry in `StoredBucketTest` matches the real records, and another request conflicts.

A write whose record is `FENCED` or `SUPERSEDED` is now compared with its own conditions. A retry that changes `expected_version` gets a conflict in place of that refusal; both say truly that nothing was applied.

Calls with a receipt, and those on a whole queue, are compared too. But no stored bucket has a record of an acknowledgement to check the encoder against, and a completion's checksum covers its destinations' partition counts at that time.
A conflict could so refuse a true retry. A mismatch there is `OUTCOME_UNKNOWN` instead, which is true of both a retry and another request.

| Now a limit | Why it has no fix |
|---|---|
| A backup lacks an old key that listings omit | [Only its root has its name](../recovery/backup-omits-unlisted-keys.md) |
| A damaged batch stops a conversion | [Its keys are unreadable](../queues/damaged-run-stops-conversion.md), so any later task may have to wait for it |
| No priority during a conversion | A task's key is known to be free only once the earlier batches are read. [Withholding all tasks until then](../queues/ordered-backlog-keeps-old-order.md) stopped whole queues |
