# `init` with too many shards hid keys

- Date: 2027-01-10
- Summary: A shard stores its bucket's shard count, and `init` refuses another.
- Supersedes: init-hides-roots.md

After the loss of `format`, the names of the shards gave only a lower bound of their count. With a higher `--shards`, most keys mapped to shards that did not exist.

From feature level 4 each shard stores the count, in 3 or 4 bytes. `init` reads up to 64 shards until one has it, which needs no listing. Other roots omit it, since their names already exclude the other layout.
A check in the server would not suffice, because the hidden keys are looked up in shards that are absent.

**Test.** `InitTest.formatWithMoreShardsThanTheLostOneIsNotCreated`.
