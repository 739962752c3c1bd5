# A large request never arrived over a slow link

- Date: 2027-01-09

**Found by** a model that read the code, and shown by another as tester.

**Symptom.** `enqueue-batch --timeout 2m` of 7 MB ended with 86 over a steady 400 kB/s, which carries it in 18 s.

**Cause.** A ping waits behind a large request, so each ping timeout doubles the silence that the next attempt may keep. But every attempt
also expired after 10.5 s, so no request that takes longer could succeed, whatever the call's timeout.

**Fix.** An attempt does not expire during that grace period, unless its call does.

**What remains.** The shorter attempts come first and take about 32 s, so such a request needs a timeout above the default. The gRPC library does not
report the progress of one message, and a longer first attempt would delay the failover from a frozen server.

**Test.** `SlowLinkTest`.
