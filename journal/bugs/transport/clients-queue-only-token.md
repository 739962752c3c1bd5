# A consumer whose bearer token covers only the queue could not use its checkpoint

- Date: 2027-01-09

**Found by** a model, as a tester, before any release had it.

**Symptom.** `wayline work` and both libraries got `PERMISSION_DENIED`, and the tasks became dead letters.

**Cause.** Earlier fixes made a task read its state with `GetState`, and stage every checkpoint with `PutState`. Both need the key's prefix.

**Fix.** A small checkpoint is inside `Complete` again, [with a digest](../cli/cli-completion-state-unverified.md). After a denied read, a handle
returns the state of its delivery, unless it has sent a write or its task has ended.

**Cost.** One refused call for each read with such a token. As in 0.3.0, it does not see what another program, with a wider bearer token, writes under the
task's fencing token, because it has no right to read that.

**Tests.** `QueueOnlyTokenTest`, `test_token_for_the_queue_alone_reads_and_replaces_a_task_state`, `test_denied_read_after_a_write_does_not_return_the_inline_state`.
