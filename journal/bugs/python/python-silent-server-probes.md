# The Python client waited 6 s, not 3, for a silent server that had failed before

- Date: 2027-01-09

A model found it by reading, and its test reproduces it. After a failure, a new connection is probed with growing timeouts, whose sum was
twice the attempt's timeout.

The short probes of an attempt now add up to its timeout. Dropping the last, long probe would have locked out a slow link, so the next
attempt at that address makes it instead. The cost is one more attempt on such a link.

Test: `test_probes_of_one_attempt_share_its_timeout_and_a_long_probe_follows`.
