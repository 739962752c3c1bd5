# A backup missed a running server whose reads were stale

- Date: 2027-01-09

A model, testing the operator's tools, made 70% of the store's reads lag by 30 s. In three of five attempts `backup` exited with 0, while a server acknowledged about 500 state writes.

The backup took the survival of its marker in `members` as proof that no server ran. But a server removes the marker only if its plain read shows it, and writes to existing keys change no shared root. For the same
reason, a resumed backup could keep parts that a server had since outdated.

A server extends its witness by CAS within 2 s of any commit, whatever its reads return. The backup now confirms the witness of each member, and each listed one, at the start, after its 25 s, and 4 s after the last root.
It refuses if one has changed. The witnesses are also in the names of its parts, so a repeated command starts again after any commit. `clocks` was no alternative: it changes only after grants.

A backup takes 4 s longer, and three more writes for each witness. Where tags are opaque, those writes make a running server's next check conflict, so a mistaken backup holds its replies until it has a fresh read.

A server that commits nothing and reads nothing fresh leaves no trace in the bucket, so the backup cannot refuse it. That backup is complete and right. Overwriting the witnesses would stop such a server, and with it production after a mistaken command.

`BackupSourceTest.backupRefusesAServerThatWritesOnlyKeys` and `resumedBackupHasTheWritesSinceItsInterruption` show it.
