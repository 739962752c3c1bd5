# `enqueue-batch` split an input that fitted one request

- Date: 2027-01-09

**Found by** a model that read the code; a test reproduced it.

**Symptom and cause.** "No group" counted toward the 100 groups of a request. An input with 100 groups and one message without a group
was split, so it was not enqueued all or none.

**Fix.** Only named groups count. Such an input now splits at other lines, so finish a failed one with the release that began it: a
`--resume-after` that no longer starts a request is refused.

**Test.** `BatchEnqueuerTest.messagesWithoutAGroupDoNotSplitAnInputAtTheGroupLimit`.
