# The first listing after a failover omitted ready tasks

- Date: 2027-01-09

A model found this as a tester. 20 tasks had once been blocked, and their keys had been free for seconds. The first listing of ready messages after a restart was empty; one 2 s later had all 20.

A partition does not store which keys are free. After a load it asks each key's owner, and treated the key as held until the answer. A dequeue waited for those answers, but a listing and `blocked_count` did not.

Both now wait for them, for up to 2 s. The tasks of a key whose owner has still not answered, or whose last query has failed, are listed both as ready and as blocked, so neither listing misses one. `blocked_count` includes them.
A failed query is now repeated without a wait, so that the doubt ends with the fault.

`MessageListingTest.tasksOfReleasedKeysAreReadyInTheFirstListingAfterARestart` fails without the fix.
