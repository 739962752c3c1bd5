# A split `enqueue-batch` reordered the tasks of a key

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom.** In an ordered queue, the tasks of lines 0, 10,000, 20,000 and 30,000 of one file were delivered with the last one first.

**Cause.** The command sent four requests at once, so a small one, or one that needed no retry, overtook the others.

**Fix.** It sends one request at a time. A given request ID still covers a round of four, so the `--resume-after` of an older release still works.

**Cost.** A split input takes up to four times as long. This was not measured.

**Test.** `BatchEnqueuerTest.requestDoesNotOvertakeAnEarlierOneThatIsRetried`.
