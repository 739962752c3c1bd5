# Refusing a store that does not sync, or keeps versions

- Date: 2027-01-10
- Summary: `init` and `doctor` need a flag for SeaweedFS and for a versioned bucket; everything that opens existing data only warns.

## Problem

`doctor` called SeaweedFS "safe", although it loses acknowledged writes in a power loss. Only a line of the docs said so.
For versioning, `doctor` advised expiring noncurrent versions. A lifecycle rule needs at least a day, in which a busy root makes 1.3 million versions.

## What can be known

SeaweedFS's history shows two changes. Commit c80664ec21, in 4.45, passes a bucket's fsync rule to the uploads of S3 writes. Commit 82f0a82564, in 4.49, makes
the metadata durable under that rule. No release after 4.18 was run.

Its S3 handlers send `Server: SeaweedFS ...`, which `RealStoreTest` confirms on 4.18. A versioned bucket answers a write with `x-amz-version-id`.

## Options

| Option | Verdict |
|---|---|
| Accept SeaweedFS from 4.49 by its header | Rejected: the rule is off by default, and an S3 client cannot see it |
| `GetBucketVersioning` | Rejected: it needs a permission that the documented policy lacks |
| One flag for both risks | Rejected: an operator who accepts a cost would also accept lost data |
| Refuse in servers and in `restore` too | Rejected: an upgrade or a recovery would stop. Servers never create a bucket. |
| One more write at the end of the probe | Chosen. It adds one write latency to a server's start. |

The old check for versioning took a failed write for "no warning". Now only a 200 counts, and 20 failures make the store unreachable.

## What failed

The first test ran the whole of `init` on a real SeaweedFS 4.18. At a load average above 100, the probe's racing writes timed out, and the result was "unreachable".
That is still a refusal, but names another cause. The real store's test now reads one write's headers, and `RiskyStoreTest` runs `init` and a server on the simulator's `--response-header`.

A proxy that replaces `Server` hides SeaweedFS, and no probe can test durability.
