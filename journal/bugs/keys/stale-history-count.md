# A stale `history_count` lost history

- Date: 2027-01-09

The design of [key history](../../decisions/key-expiry.md) accepted this, and a simulation reproduced it: each server cached the policies by a long poll, and a change was acknowledged 250 ms after its commit. A server
whose poll was delayed, paused or cut off still dropped versions by the previous count after that acknowledgement, and hid versions that existed.

A long poll cannot prove that nothing has changed. So a server now drops or hides versions only by policies that it has had confirmed within the last 3 s, and a change that can raise a count
is acknowledged 3.15 s after its commit. Servers confirm on demand, once a second (`PolicyRefresher`).

A write without such policies does not wait, because an unavailable catalog would then stop all writes of state. It keeps the version, and a second commit drops it once the policies are confirmed.
If the root is lost meanwhile, the hidden version stays until the key's next write or its expiry.

The costs apply also to a bucket without policies: a write of the catalog each second for each server that is replacing states, and the second commit for the first writes after 3 s without any.
A read of a history can wait for a write of the catalog, and is `UNAVAILABLE` after 2 s without one. `StateVersionsTest` delays the polls, and shows the second commit.
