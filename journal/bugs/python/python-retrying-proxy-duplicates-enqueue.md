# One Python enqueue added two messages behind a retrying proxy

- Date: 2027-01-09

A model found it by reading, and reproduced it. A proxy repeated an applied enqueue, and the server refused the copy as `OVERLOADED`.
Another thread had meanwhile learned a new partition count, so the client retried under a new request ID, which was applied too.

The client took a refusal as proof that no copy of its attempt was applied. It did the same when a server refused the time in the ID.

A call now keeps its ID and partition count. Only a renewal, which is harmless twice, replaces an ID from the future. There are two costs.
An enqueue that began before its queue grew waits for the old partitions, and only later calls use the new ones. And a call whose ID is
over 70 s ahead, as just after a restore, fails with `UnavailableError` after its timeout; later calls have the corrected time.

Tests: `test_refused_enqueue_keeps_its_id_because_a_proxy_may_have_sent_it_twice` and `test_id_from_the_future_is_kept_and_corrects_the_clock`.
They replace two tests that required the new ID.
