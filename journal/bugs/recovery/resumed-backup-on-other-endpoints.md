# A backup that was resumed on other endpoints lacked objects

- Date: 2027-01-10

A model suspected this while it read the operator's tools, and a test confirmed it. The resumed backup succeeded, and only its restore would have failed.

**Cause.** A stored part proves that its objects were written. But they are under all 16 prefixes, and another `--to-endpoint` list sends some prefixes elsewhere.

**Fix.** The backup stores a random ID under each prefix, and the parts' names depend on all of them. If a prefix has moved, or its store was emptied, the backup starts again.
The servers' routing check was rejected: it waits without end for a store that fails, and would refuse where this just works.

**Cost.** 16 small objects in each backup.

**Test.** `BackupSourceTest.backupThatIsResumedOnOtherEndpointsIsComplete`.
