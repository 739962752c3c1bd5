# Checks for what a restore forgets

- Date: 2027-01-10
- Summary: A table says what a restore does with each stored field, and random chains of restores, recoveries and losses run under one pipeline.

## Problem

Models that tested the operator's tools found nine bugs. Most were a field that nobody had copied or converted, or a command that nobody had run after another. Each command had tests only by itself.

## The table of fields

`RestoredFieldsTest` walks the stored schema, and fails for a field that `restored-fields.txt` lacks. A list alone would accept any claim, so three checks test it:

- A kept field contains only kept fields. That finds a second `TaskId`, as in [the lost progress](../bugs/recovery/restore-loses-task-progress.md).
- A restore keeps each kept field of the format, which the test first sets.
- After a conversion of a random bucket, the kept fields of each row are those of an original row.

It cannot tell that a new number is a time on the root's clock, so its message asks for that. Its first run stopped at such a field, `OpenPurge.end_clock_ms`, which was minutes old. The conversion now keeps its remaining time. Its reader, written meanwhile, also tolerates a clock that has gone back.

An option on each field in the schema was rejected. The stored messages include public ones, whose schema should not describe a restore.

## The chains

`OperatorChainTest` draws four steps from a restore to another layout or shard count, a recovery, a lost root, a lost endpoint and roots that go back. Servers run between some of them.
A run that saw only restores must finish, with each task done once. One that had work left at a recovery must fail, or be absent after a loss. A new run must finish.

Searches of 100 and 90 seeds found only three mistakes of the test itself. With the restore of 0.5.0, 8 of the 12 default seeds fail.
