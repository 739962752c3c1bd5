# A restore kept the roots that its destination already had

- Date: 2027-01-09

A model, testing the operator's tools, restarted a store with an empty disk under a running server, and restored a backup into the same prefix. The command exited with 0, and up to 4 of
20 checkpoints were missing. The server had committed empty key roots there before it raised its alarm.

The only test for an empty destination was the absence of `format`, and a rejected create counted as an earlier attempt's success. Reading found three more ways to take another object for
one's own. A stale read of a deleted restore's marker skipped a part, as did one of a deleted backup's part. And the last step accepted any `format` that had replaced its claim.

| Now | Because |
|---|---|
| After a rejected create, a CAS confirms the stored object, which must have the same bytes | A read alone may be stale |
| A converted root carries the new bucket's ID as its commit ID, and must have that | Its nonces differ between attempts |
| Each claim has a random ID, which is in the names of its parts and markers | An emptied prefix may still answer with old objects |
| Both commands refuse a destination with a listed root. A restore first waits until its claim is listed | A root that collides with none of the backup's is found only by a listing |

A restore thus waits for the store's listing lag, and a resumed command reads and rewrites the objects that it meets again. A command that release 0.3.0 left unfinished has no ID: a backup starts
again, and a restore needs an empty prefix. If a listing shows the claim but omits every older root, and none collides, those roots stay. Nothing else can reveal them, and they replace none of the backup's data.

`BackupDestinationTest` shows each case.
