# The feature level rises with the last upgrade

- Date: 2027-01-10
- Summary: The server that replaces the last older one activates level 4 as it registers, and plain receipts have a nonce below that level too.

## Problem

Level 4 became active 35 s after the last upgrade. Until then, creating a group got `UNAVAILABLE`, and a receipt could repeat after an undetected rollback.

| Wait | What it protects |
|---|---|
| 15 s until the new server's second read of `members` | A list that lacks the server may have been reset after damage, and lack running older servers too |
| 20 s between `members` and `format` | An older server that was dropped for its silence, but runs, exits before it reads a new root |

Neither protects data: a root's level keeps an older server from committing it (`UnsupportedRootLevelTest`). My first guess was that the 20 s served only 0.2.0.
The source of 0.4.0 shows that it also parses a root before it checks the level, and so answers `DATA_CORRUPTED` for an unknown field.

## Options

| Option | Verdict |
|---|---|
| Remove both waits | Not built. A server of 0.4.0 that is only cut off would report intact data as corrupted |
| Drop a member whose port is closed | Not built. A firewall that refuses connections looks the same |
| **Skip both if the list's only older process had the registering server's address** | Chosen. That process has ended, and nobody is dropped |

In the simulation the level is active within 1 s of the last server's readiness (`FeatureLevelTest`). With new addresses it still takes about three minutes. If the reply to that one write is lost, the 20 s apply.

## Receipts below level 4

Release 0.4.0 refuses a row with an unknown field, so [the nonce](receipt-nonce.md) needed a known one. A plain message's `token` is always 0 there; 0.4.0 copies it into the receipt and reads it nowhere else.
Below level 4 it is now a random number of 49 bits. That release drops it when it splits a batch, so a row without one accepts any receipt.
A task's token already has [the time floor](time-floor.md). What servers of 0.4.0 deliver or settle themselves has no fix. `ColdRollbackTest.noReceiptRepeatsBelowFeatureLevel4` failed before.
