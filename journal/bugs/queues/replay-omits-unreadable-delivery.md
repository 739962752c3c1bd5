# A retried dequeue omitted a delivery that it could not read

- Date: 2027-01-09

A model found this as a tester. A dequeue's reply was lost, the server restarted, and one body could not be read for 12 s. The retry succeeded without that delivery, which stayed hidden and became a dead letter.

[An earlier fix](damaged-retry-blocks-others.md) made a reply omit unreadable deliveries. A first reply withdraws them, but a replay cannot, because they may have been sent.
A reply that cannot withdraw a delivery now omits it only if it is damaged. After any other read failure the attempt ends as unknown, as in 0.3.0. That includes a first reply whose partition was unloaded meanwhile.

The readable deliveries of such a retry therefore wait for the others. `UndeliveredAttemptTest.retryOmitsNoDeliveryWhoseBodyIsUnavailableForAWhile` fails without the fix.
