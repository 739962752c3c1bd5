# A cancelled asyncio download replaced its file later

- Date: 2027-01-09

A model found it as a tester. `asyncio.wait_for(lease.download_state(path), ...)` timed out on a paused server, and the application
wrote a newer checkpoint to `path`. The download then ended and replaced it, so the next `write_state(path)` stored the old bytes.

A cancellation leaves the call's thread running, and the thread checked for it only before an attempt.

The thread now checks for each chunk, and renames its temporary file under a lock that the cancellation also takes. A check without
the lock would leave a window between it and the rename. The event loop can wait for one rename.

Test: `test_cancelled_download_does_not_replace_its_file_later`.
