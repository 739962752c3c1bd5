# A Python worker that had called `os.setuid` failed at shutdown

- Date: 2027-01-09

A model found it. A worker started as root and then changed its user. Its shutdown raised `PermissionError`, because the backup process still ran as root and could not be killed.

The worker now releases the file lock on which the backup process depends, so that process exits by itself. The cost is a wait of about 0.1 s in that case, and of at most 2 s.

Test: `test_backup_process_ends_if_the_worker_may_not_signal_it`. It refuses the signal with a stub, so it needs no root.
