# A small checkpoint in a Java completion had no checksum

**Found by** a model that read the Java client for a mistake that a tester had shown in the Python client.

**Symptom and cause.** Up to 1 MiB went in the `state` field of `Complete`, which has no digest. A value that was damaged in transit would
be stored, under a SHA-256 of the damaged bytes. `wayline work` uses the same code.

**Fix.** Every checkpoint of a completion is staged with its SHA-256, as large ones were. That works with servers of every release,
while those of 0.3.0 would refuse a new field. The cost is one more call and commit for each completion that has a state.

**Test.** `WorkerTest.taskIsCompletedAndPlainMessageIsAcknowledged`.
