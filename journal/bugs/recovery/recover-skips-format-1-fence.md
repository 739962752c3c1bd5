# `recover` upgraded a bucket of 0.1.0 without its checks

- Date: 2027-01-09

A model suspected it by reading, and another reproduced it in the simulation. `recover` stored its new format as format 2. The first server then neither waited for the servers of 0.1.0 nor ran `Format1Fence`.
That release knows no alarm and no witness, so such a server could go on granting tokens of the old generation.

Keeping the format's version would restore the fence, but not the wait: old servers answer only for the old bucket ID. So `recover` now stores its alarm and exits with 1. A server of this release upgrades the bucket
as usual, and exits on that alarm before it serves. A second `recover` then succeeds. `UpgradeTest.recoveryLeavesTheUpgradeToAServer` shows it.

A related suspicion was that `FeatureLevelActivator` relies on an old server's fresh read of `members`. From reading, that read only makes it exit sooner. A server that misses it cannot load a root of the new level, and its peers send it no calls.
