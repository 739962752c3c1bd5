# Backup, restore and changing the layout

- Date: 2027-01-08
- Summary: How a backup proves that no server runs, and how a restore changes the layout.

## Problem

A copy by other tools trusts reads and listings, can be served by mistake, and keeps the layout for ever.

## Knowing that no server runs

| Option | Verdict |
|---|---|
| Call the addresses in `members` | The backup's host need not reach them, or have the peer secret |
| Watch the witnesses | An idle server writes nothing for a minute or more |
| Store an alarm | A mistaken backup would stop production |
| **Add a marker to `members`** | Chosen. Every server, also of 0.2.0, removes `legacy_addresses` within 15 s |

The marker's ID names the backup's parts, so a backup resumes only if no server has run since. A paused server escapes the marker. Therefore every shared root is
confirmed by CAS before the keys are read and again afterwards. Keys change independently while the partitions stand still, so they need one CAS, not two.

## Changing the layout

| Option | Verdict |
|---|---|
| Replay through a server's API | Loses message IDs, attempts and versions, and needs import commands in the rules |
| Keep queue roots, through `root_partition_count` | Small queues would never share a shard's writes, which is a reason to choose `packed` |
| **Move rows between roots offline** | Chosen. A row's key has no root in it, and a partition keeps its index |

Only four things depend on the root: deadlines, the root kind in a task's ID, object names, and follow-up numbers. Follow-ups at or below their destination's mark are dropped, and the others renumbered.
Request records cannot be assigned to rows, so they become a horizon.

## Evidence

`BackupTest` kills all servers during a random workload in which a quarter of the roots cannot commit. It backs up and restores through stale, damaged and unanswered requests, and the history checker then
audits the new bucket. One of the first 60 seeds failed: a task in its key's shard has no deadline, and stayed in flight for ever once the two were apart. After that fix, 300 seeds passed.

## Speed

One run on one 8-core machine, which also ran the `s3-standard` simulator. The bucket had 2,000,000 keys with values of about 10 bytes, and 20,000,000 messages of 20 bytes, enqueued 1,000 at a time.

| Step | Time | Bound by |
|---|--:|---|
| Back up `packed` | 35 s | The 25 s of watching for servers |
| Restore it as `objects` | 577 s | One write for each key |
| Back that up | 606 s | One CAS for each key |
| Restore that as `packed` | 19 s | |

The simulator treats a new prefix as one partition, which takes 3,500 writes/s, like a new S3 bucket. That gives a floor of 571 s for the two slow steps. I first suspected the single event loop.
Parts of 1,000 roots are why the last step needs 2,000 reads and not 2,000,000. Afterwards every key had its value, and all 20,000,000 messages were delivered with distinct bodies. Larger values were not measured.
