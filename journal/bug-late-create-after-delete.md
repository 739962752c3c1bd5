# A late create matches again after a delete

This bug is open. A model reproduced it on a real server: under one lease, it delayed the last byte of a write with only `expected_version=0`, created and deleted the state, and then sent that byte.
The deleted key had a state again. With a `sequence` in each write, the late one is refused.

No server can fix it without refusing correct requests. The late write has the same bytes, and meets the same stored key, as the third call of "create, delete, create", which is documented to
succeed. The arrival of its first byte does not help, because the whole request can be delayed, and a hand-written request has no time in its ID.

The remaining option is to refuse `expected_version=0` without `sequence` or `max_version` once the lease has written. That would break every such program that follows the documentation, to protect
one that has also given up a write with an unknown outcome. The libraries and the CLI already send one of the two fields, so it was not done.
