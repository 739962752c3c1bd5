# A paused recovery overwrote acknowledged writes

- Date: 2027-01-10

A model, testing the operator's tools, stopped `recover` while it replayed a commit log, ran a second one, wrote through a server, and let the first continue. It replaced the shard with the version from before its pause, and exited with 0.

**Cause.** Its write read the present tag and ignored the present body, so it was unconditional. The other steps had weaker forms of the mistake:

| Step | What a late command did |
|---|---|
| Repair of the shards | Compared the body with a fresh read, but wrote a state that it had computed from an earlier one |
| Repair of the catalog | Applied old partition entries to a catalog in service |
| Reset of the key index | Marked the index of a bucket in service as incomplete |
| List of unusable roots | Could advise deleting a root whose segments a server had rightly replaced |
| Last step | Fenced the new servers, and failed their groups |

**Fix.** Each root is replaced only if it is the version from which the change was computed. Between the reads and the writes, `ClosedBucket` proves by a CAS that the format still has the bucket ID that this command closed.
A version that was read before that proof is from before any new server, so the root's own CAS covers every later pause. A command that finds another ID exits with 1.

**Cost.** A few more writes of `format`. Of two concurrent recoveries, the later one now fails instead of recovering again.

**Test.** `PausedRecoveryTest`.
