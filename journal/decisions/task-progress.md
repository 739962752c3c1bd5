# A task can tell its own progress from its key's state

- Date: 2027-01-10
- Summary: A key records which task wrote its intermediate checkpoint, so that only that message resumes from it.

## Problem

The Python manual's handler resumed from `read_state()`. A model, as tester, put two files on one key and failed the first once. The second file resumed from the first one's checkpoint, skipped two of three parts, and completed.
The nightly example and the prime pipeline resumed in the same way, and were right only because each key had one task.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Tell users to store the message ID in the state | Each handler must get it right |
| The libraries wrap progress in an envelope with the message ID | Every reader of the state, shell commands included, must know the envelope |
| A second key for each message | It needs a lease and a removal of its own |
| Progress is stored with the message | The best semantics, since it survives other tasks and leaves the state alone. But a task's writes are fenced at its key, so progress would travel to the partition with each result, expiries included, and be limited to a few KiB |
| The key stores the writer's task ID beside the value | Chosen: one field, no further request, and any size |

A grant's state has `is_progress` if that ID is its own task's. `read_progress`, `getProgress` and `WAYLINE_PROGRESS_FILE` give the state only then. Every doubt means no progress, so work is repeated and never skipped: after another task's write, and below feature level 4.

**Wrong guess.** I first stored the field at any level, because 0.4.0 discards unknown fields and losing this one is safe. The simulation's invariant is stricter: a root below level 4 has only fields that 0.4.0 knows. It is now gated.

Tests: `AttemptHistoryTest`, `test_manuals_handler_imports_two_files_of_one_key_despite_a_failure`, `WorkerTest.progressIsOnlyTheStateThatTheMessageWrote`.
