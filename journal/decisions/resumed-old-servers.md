# Old servers that resume after an upgrade

- Date: 2027-01-08
- Summary: What a paused server of an older release can do when it resumes after an upgrade.

## Problem

The upgrade from 0.1.0 waits until no old server answers, and a paused one does not answer. In one bench run such a server resumed and answered
`DATA_CORRUPTED` 148,888 times. The bench counts each as a violation, so the run did not show whether any data was harmed.

## What each release can do

From reading their sources. Both commit only by CAS, and neither can read a root that this release has committed at its own feature level.

| Path | 0.1.0 | 0.2.0 |
|---|---|---|
| A cached root, or a stale read of one | The CAS fails, and the reload reports `DATA_CORRUPTED` | The same |
| A root that no new server has committed | It commits. A new server loses its CAS and converts what it finds | The same, until it exits |
| Cleanup | It deletes only after its own commit of that root, which also ends the epoch of what a new server has staged | The same |
| A queue that has shrunk | Closing a partition commits it, so no message can be left outside the span | It follows the protocol for closed partitions |
| A retry of a request that a new server applied | **It may select another partition, and apply it again,** until the first scan has committed that partition | It selects the same partition |
| `members` | **It takes the list for damaged, and replaces it every 15 s.** A starting server then finds no peers | It exits at its next read |

## Fixes

| Option for the partitions | Verdict |
|---|---|
| Refuse calls until `RootScanner` has finished | Needs a stored flag and agreement between the servers |
| **Rewrite the envelopes before `format` is replaced** (`Format1Fence`) | Chosen. It converts no entry, and a crash only repeats it |

A key's own root is not fenced: there may be millions, and both releases find its records in the same object. The member list stays in an envelope of format 1, with the old addresses, so the old server
rewrites it only when it drops an address.

Nothing that a new server stores makes 0.1.0 exit or fail its readiness check, so its clients get `DATA_CORRUPTED` until it is stopped.

## Check

`ResumedOldServerTest` pauses a real old server through the upgrade. For 50 s after it resumes, each call goes to it first and then to the new server, with a sweep every second and 30% stale reads.
Before the fixes, 0.1.0 lost and repeated nothing in either layout, and the test failed only on the member list. The window for a repeated retry is about a second, so `UpgradeTest` checks the fence on the virtual clock.
After the fixes, both releases pass in both layouts.
