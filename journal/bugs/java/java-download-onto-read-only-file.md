# `downloadState` could not replace a read-only file

- Date: 2027-01-09

**Found by** a model that read the code. The tests run as the superuser, so they show the cause and not the exception.

**Symptom and cause.** The temporary file got the permissions of the file that it replaces before the download opened it for writing. For
a read-only file, that is an `AccessDeniedException`.

**Fix.** The temporary file is private and writable during the download, and gets the final permissions before the rename. It costs nothing.

**Test.** `StateTransferTest.downloadReplacesAReadOnlyFile`.
