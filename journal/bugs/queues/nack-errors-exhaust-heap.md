# Concurrent nacks with long errors ended every server

- Date: 2027-01-10

**Found by** a model that tested real servers under stress. Consumers nacked 100,000 plain messages in batches of 1,000, each with an error of 4,096 bytes. All three servers of 256 MiB exited with `OutOfMemoryError` within seconds.

**Cause.** The error is copied into the row of every message, so a request of 100 KB adds 4 MB. A nack was admitted like any call that adds only its record.

**Fix.** A nack with an error above 128 bytes reserves that size for each receipt, from an eighth of the state budget, until its commit. The same bytes count against the root's next commit.
Under memory pressure it is also refused while its root is flushing more than 1 MiB. Refusing it whenever the server is full would not do: only nacks may be able to free the deliveries that fill it.

Tasks had the same bug, and ended two of three real servers in each layout. Their nack sends a command with the error to each key, so the frontend reserves those bytes from a pool of its own until the request ends.
With one pool for both, a nack of tasks and plain messages could refuse itself.

**Test.** `NackMemoryTest`. Before, the roots reached 40 MB with a budget of 8 MiB, and 56 MB for tasks.

**Cost.** Such a nack can get `OVERLOADED`, which clients retry. Other commands pay three comparisons of their type.
