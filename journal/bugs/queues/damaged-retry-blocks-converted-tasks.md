# A damaged message withheld an ordered queue's converted tasks

- Date: 2027-01-09

**Found by** a tester, a model, who checked the new conversion on real processes. No release had the bug.

**Symptom.** A queue with 200,000 tasks and one damaged message in its retry lane got `ordered_by_key`. Every dequeue failed for the 20 s of the conversion.

**Cause.** Converted tasks enter the retry lane, and an ordered queue postponed no unreadable run until it used the sequencer.

**Fix.** During a conversion, only the fresh lane and the keys' lanes keep such a run first. There is no cost.

**Test.** `FreshLaneConverterTest.damagedMessageInTheRetryLaneWithholdsNoConvertedTask`.
