# A nonce in each receipt

- Date: 2027-01-10
- Summary: A receipt carries a random number of the partition's load, so one that a rollback has undone settles nothing.

## Problem

After an undetected rollback, an old receipt removed a new message with the same sequence number. [The time floor](time-floor.md) does not suffice: a busy partition outruns it,
and a message that the snapshot already had is delivered again with the same number and attempt.

## Options

| Option | Verdict |
|---|---|
| A nonce for each message, drawn at its enqueue | Costs bytes in the whole backlog, and misses the second case |
| A nonce for each claim | A task's lease is acquired before its claim, so the value would have to return in the key's reply |
| **A nonce for each load of the partition's root, stored in each delivery in flight and in its task's lease** | Chosen. One load acquires and claims, and no load survives the loss of its own commits |

Only the last was built. A replay takes the nonce from the row, so its receipts are identical. The key checks it for a task, since a completion never asks the partition first.

**Cost.** 10 bytes in each delivery row and task lease, and 20 characters in a receipt. It waits for feature level 4, which 0.4.0 cannot read, so a rollback to a snapshot of 0.4.0 can repeat a stored message's receipt until the level has risen again; a model, as a tester, showed that. A lease that was acquired below that level and claimed above it has none, so the key compares only two that are both set.

The planted bug `recovery-keeps-receipts` was found by random seeds through a lost receipt, which the nonce now fences too. It names `RecoveryTest`, where the delivery survives the recovery.

**Tests.** `ColdRollbackTest.lostReceiptsAreFencedAlthoughTheirNumbersRepeat`. Planted bugs: `rollback-keeps-receipts`, `rollback-keeps-task-receipts`.
