# Python uploads that made steady progress timed out

- Date: 2027-01-09

A model found it as a tester. Through a link of 150 kB/s, a 6 MB `write_state` never ended, and `enqueue_batch` raised `OutcomeUnknownError`.

The kernel accepts megabytes at once. The timeout of the next send, or of the response, then ran while those bytes were still on their
way, and each retry began again.

`TCP_NOTSENT_LOWAT` now keeps the unsent part small, and each accepted byte counts as progress. Buffers beyond the client's kernel are
invisible, so the timeout also grows by the time that the last 8 MiB took at the upload's mean rate. For a proxy that takes a whole body
at once, the doubling of a retry's timeout continues to what the body needs at 16 KiB/s. The cost: a server that freezes during a slow
upload is left that much later; at 100 MB/s it is 0.1 s.

Test: `test_slow_upload_gets_time_for_the_bytes_in_buffers`.
