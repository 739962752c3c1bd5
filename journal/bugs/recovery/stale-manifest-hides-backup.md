# `restore` called a complete backup incomplete

- Date: 2027-01-10
- Summary: `restore` no longer believes one read of a missing or unfinished manifest.

A model saw it once with stale reads, and a repeat worked. `restore` read the manifest once, and a stale read returns the unfinished backup's claim, or a 404.

A CAS of the same bytes now proves an unfinished manifest. Only a creation could prove a 404, and that would write to a mistyped prefix, so the read is repeated 12 times, for about 5 s. The message then says to repeat the command.

**Test.** `RestoreGenerationTest.staleReadsOfTheManifestDoNotHideACompleteBackup`.
