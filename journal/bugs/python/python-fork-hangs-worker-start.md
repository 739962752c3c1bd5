# `run_worker` hung at its start when another thread created a process pool

- Date: 2027-01-09

A model found it as a tester: 11 of 20 programs that started a worker on a thread and then a `multiprocessing.Pool` never polled.

`subprocess.Popen`, which starts the backup process, reads a pipe until its end. A child that was forked at that moment kept the pipe open
for the life of the pool.

`Popen` now runs under a lock that `os.fork` takes too. The cost is that a fork can wait for the few milliseconds of that start.

Test: `test_fork_waits_while_the_backup_process_starts`.
