# After `os.execv`, the backup process extended the abandoned task for ever

- Date: 2027-01-09

A model found it as a tester, with a worker that reloads itself on a signal. Its task was not delivered again, and its key stayed held.

The backup process took its parent's process ID as the sign of a live worker, and `exec` keeps that ID.

The worker now holds a POSIX record lock on the shared file, and the backup process ends when it is free. The kernel frees it at an exit
or `exec`. A pipe would do that too, but forked children inherit a pipe, and not a record lock.

Reading gave two related bugs: a killed backup process was not restarted, and a service manager's SIGTERM to every process ended it while
the worker drained. It is now restarted, at most every 5 s, and ignores SIGHUP, SIGINT and SIGTERM. The cost is one open descriptor.

Tests: `test_backup_process_ends_when_its_worker_calls_exec`, `test_killed_backup_process_is_restarted`.
