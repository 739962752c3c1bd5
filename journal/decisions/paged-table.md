# A paged table, and format 2

- Date: 2027-01-08
- Summary: Format 2 keeps free keys and waiting messages in paged rows, so that memory follows the work in progress.
- Supersedes: log-structured-roots.md (every entry in memory)

## Problem

Format 1 kept every entry of a root in memory ([log-structured-roots.md](log-structured-roots.md) chose that, to keep the rules
synchronous). 2.5 million delayed messages killed three servers of 1 GiB, and killed them again at each restart. A flush had no size
limit, and wrote a 526 MB segment that no server would read. An entry of an unknown kind looked like a tombstone.

## Options

| Question | Options | Choice, and why |
|---|---|---|
| What stays in memory | One tree with a resident key range; two trees | **Two trees.** Resident rows live for seconds and leave tombstones, which only a merge with the oldest layer drops. In one tree that layer has all 20 million keys, so a new owner would scan minutes of tombstones. The small tree is merged whole every few flushes |
| A miss inside a rule | Asynchronous rules; a declared read set; run the query again | **Run it again** (`TreeReader`). A query is a plain function. Its misses are fetched in parallel and held by the reader, so it ends even with a cache of 256 bytes, which the simulation draws. The last run and the rule share a task, so nothing changes between them |
| Backlog rows | One for each message; runs | **Runs stay.** With a row for each message, the upgrade would have to read every payload of a 20-million backlog. A run is keyed by its last sequence number, which does not change while it is consumed; keyed by the first, it collided with its own first task when that was set aside again |
| Purge, redrive | Rewrite the rows in steps; a counter in the key | **A counter.** Both are one small commit for any number of messages. Purged rows are removed afterwards, only to free their payloads |
| Due messages | Move them to a ready lane; count them in place | **In place.** Moving writes each row again, and writes while nobody consumes |
| Finding an object's live payloads | A directory of row keys in each object; a scan of the table | **A scan.** A message keeps its payload while its row key changes, up to four times, so a directory would be wrong |
| The space map | Paged rows; resident rows | **Resident.** Releasing a payload must not need a read. It takes about 180 bytes an object, and small objects are combined beyond 4,096 |
| Entries | Mutable classes with a hand-written codec; protobuf, encoded once | **Protobuf.** A cycle changes about ten rows, and a codec for each kind would be the only place where a field could be forgotten. A `Row` keeps its encoded bytes, so later commits and merges copy them |
| Unknown fields | Walk the message by reflection; compare sizes | **Parse without unknown fields, and compare the size.** It is exact at any depth, and costs one size calculation |
| Prefix compression | | Not built. It would save about a quarter of a message row, and rows could no longer be copied as slices |

A flush absorbs the newest layers while they have at most 512 KiB. As separate writes, those merges would add about two thirds of a
request to each flush (calculated), a seventh of a packed bucket's bill.

## Payloads move under their readers

A flush replaces an inline payload with a reference, and an evacuation with another one. An entry that was read in an earlier task
and stored again would bring back a reference that the space map has released. The first design kept decoded entries at the head of each lane
and had exactly that flaw. The table now owns the only copy: a lane pins its first rows by key.

## The upgrade

A root is converted at its load, by mapping entries to rows. The rows of a huge root would not fit in the root object, so the committer
flushes until at most 64 MiB are inline. That rule also covers a mass expiry, and makes "no object is too large to read" hold for every cause.

Format 1's partition roots in `packed` were to be drained into the shards. That needs two partitions with one index, message IDs that
cannot collide, and a moment at which retries change their first partition. They simply stay, as the queue's first partitions.
