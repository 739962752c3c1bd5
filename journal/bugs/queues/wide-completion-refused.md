# A full server refused completions with follow-ups to many queues

- Date: 2027-01-09

A model found this in an independent check, and it was then documented as a limit. A `Complete` with follow-ups to over 100 queues got `OVERLOADED` from a full server, so its lease could expire and its work be repeated.

**Cause.** The outbox needs about 1.5 KB for each destination, and the limit on that was applied to the completion. But a completion needs only one task result, whose payload leaves memory with the next flush.

**Fix.** Only the hand-over is limited (`FanOutLimit`), and the key repeats it. A key in its partition's root stores a result too while the limit applies, and a probe's reply, which had bypassed the limit, now obeys it.

**Cost.** On a full server such a task counts as in flight, and its follow-ups wait, until the limit admits them. Each retry reads the follow-ups again.

**Test.** `WideCompletionTest`.
