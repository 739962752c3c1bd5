# The conversion of an ordered queue's backlog skipped plain messages

- Date: 2027-01-09

**Found by** a tester, a model, who checked the new conversion on real processes.

**Symptom.** One task and 999 plain messages were enqueued together during a conversion. Afterwards 744 of them counted as ready despite their delay, or lacked their priority.

**Cause.** The first step split 256 rows. The rest of the run had no task, so it was moved whole, with its deferred delay and priority.

**Fix.** A run that defers either is split too. That costs a row for each of its messages.

**Test.** `FreshLaneConverterTest.plainMessagesBehindATaskInTheirBatchKeepTheirDelay`.
