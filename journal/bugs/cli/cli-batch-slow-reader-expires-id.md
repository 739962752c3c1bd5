# A slow reader of `enqueue-batch` made its request IDs expire

- Date: 2027-01-09

**Found by** a model, as a tester, before any release had it.

**Symptom and cause.** Since [requests are sent one at a time](cli-split-batch-reorders-tasks.md), the command printed message IDs between the four requests that
share a generated ID. A reader that blocked the output for minutes made that ID too old, and the command failed.

**Fix.** Each request gets its own generated ID. A round under a given ID prints only after its last request.

**Cost.** One read of the cluster time for each request, instead of one for four.

**Test.** `BatchEnqueuerTest.requestIdIsNotUsedAfterAWriteOfOutputWhichCanBlock`.
