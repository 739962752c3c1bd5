# Groups finished without their work after a rollback or an upgrade

- Date: 2027-01-10
- Summary: Three of the four remaining cases now fail the group; an old unique ID's group was never stored.
- Supersedes: recreated-group-with-only-duplicates.md

| Case | Fix |
|---|---|
| A recovery below feature level 4 failed no group | `recover` has fenced every server, so it raises the level itself. The price is that servers of 0.4.0 cannot start afterwards. Inferring it later from `generation` was rejected, since a restore raises that too |
| A server of 0.4.0 cancelled the earlier stage | The earlier entry took the information for lost. But a stage that finishes adds a message, so a stage's count record that has changed and is all 0 proves a cancel. It counts as one removal |
| A lost group was created again | It fails on any trace of the lost one, where it used to adopt the messages that it found |

The traces are a member's report for a name that the group root does not know, which leaves a paged marker; a join by such a member; and a duplicate of an ID from before the recovery.
The last covers a group that had failed, and whose members had dropped their records. An ended row in place of the marker was rejected: the new group's failure follow-ups would never be sent.

## Limits

- A rollback that also loses the members' records leaves no trace, and the group is a new one. The same holds for a group without duplicates that is created, closed and ended before any surviving member has been loaded, in the first seconds after a start.
- Two groups from before level 4 share a unique ID. The ID's row has only a sequence number, and a message that has left the queue has left no group anywhere.
  Refusing every such duplicate would refuse a scheduler that repeats its own run, which 0.4.0 documents. Finding an original that is still stored needs a scan of the backlog for each enqueue. Neither was built.

**Tests.** `GroupLifetimeTest`, `GroupUpgradeTest`. Each fixed case failed before. Planted bugs: `group-duplicate-skips-join`, `group-forgets-lost-name`.
