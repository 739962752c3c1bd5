# One log-structured root for every kind of entity

- Date: 2027-01-08
- Summary: Shards, partitions and the catalog share one log-structured root, with one merge policy.

## Problem

A shard holds 40,000 keys, and a partition may hold 20 million messages, but a commit must stay at tens of kilobytes.
Shards, partitions and the catalog should not each have their own segments, merging and garbage collection.

## Options

| Option | Verdict |
|---|---|
| A log of commands, with snapshots | Replay needs every old rule forever, and bodies stay in the log until the snapshot |
| A full LSM tree with lookups in the store | A cache miss in the middle of `apply` makes every rule asynchronous |
| **All entries in memory, payloads in the store** | Chosen. Rules stay synchronous; 2 million keys need a few hundred MB across the cluster |

An entry has an ID, a typed value, an optional deadline and an optional payload. That is all that the generic code
knows, and it is enough for flushing, expiry, reference counting and evacuation. A message body, a checkpoint and a task's
follow-ups are the same thing to it.

Because entries are in memory, a merge reads nothing from the store: a segment remembers its IDs, and the merged segment
takes their present values.

## Merge policy

The first idea was a snapshot after every 32 flushes. At four flushes a second that rewrites all 2 million keys every 8 s:
about 22 MB/s and a quarter of a core (calculated). Size tiers with a factor of 4 keep about 20 segments and rewrite an entry
about five times. The same function merges request record parts.

## When to flush

Inline data is rewritten by every commit, and a flush costs one more request. That is the ski-rental problem: flush when
the bytes rewritten since the last flush reach the cost of a flush. A floor of four commits keeps flushes under a quarter of the bill, because
the store charges for requests and not for bytes.

## A wrong turn

A reference names its object's size, so that dead space can be counted after a load. A segment contains references
to its own object, so the size depends on itself. Serializing twice would fix that, at twice the CPU. The size is now a
documented lower bound, which is all that the evacuation threshold needs; whole objects are read without a range.

## Queue entries

A backlog entry is a run: everything that one commit appended. The first design claimed plain messages without reading
the run, and kept tasks in separate runs because their keys are needed first. Reading the first few runs ahead, and giving
every taken message its own entry, made both the same, and lets a single stuck message be evacuated from its item.

Known limit: runs are not merged afterwards. A backlog that is built one message a commit has one entry for each message.
