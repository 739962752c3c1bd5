# The Python client never retried a failed reload of its credentials

- Date: 2027-01-09

A model, as a tester, found it in the server, and saw by reading that the Python client has the same mistake. After one transient error,
such as a lack of file descriptors, the client kept its old token or certificate until the file changed again.

It stored the files' versions before the load. It now stores them after a successful one, and logs a repeated error once. The cost is a
read of the files for each call while they are invalid.

Test: `test_failed_reload_is_retried_and_logged_once`.
