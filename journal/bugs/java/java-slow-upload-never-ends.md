# A state upload failed on a slow link

- Date: 2027-01-09

**Found by** a model that ran a tester's case for the Python client against the CLI.

**Symptom.** `state put` of 6 MB over a steady 150 kB/s exited with 86 after five attempts, each with "no response".

**Cause.** Pings wait behind the data, and the client sees progress only when the server opens its flow-control window, once a megabyte. The grace period
after a ping timeout counts from the attempt's start, so it had to grow to the whole upload's duration, and the call's timeout came first.

**Fix.** After two ping timeouts, a transfer is judged only by its own timeout of 20 s for each message.

**Cost.** If such a transfer then meets a frozen server, its connection is left after 20 s. Below about 110 kB/s, the last 2 MiB still
take longer than that timeout; this figure is computed, not measured.

**Test.** `SlowLinkTest.transferMayKeepItsConnectionSilentAfterTwoPingTimeouts`.
