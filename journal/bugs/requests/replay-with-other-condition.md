# A replayed refusal named a condition that was true

- Date: 2027-01-09

A model found it by reading, and a script confirmed it. A write with `expected_version=9` was refused. A write with the same request ID and `expected_version=0` then got
"expected_version is 0, but key has version 0".

A request's fingerprint omits `expected_version` and `max_version`, so that the repeat of an applied write gets its result although its caller has read the version again. That also replayed
a refusal for a write to which it did not apply. The fingerprint cannot change, since records store it. Judging the second write anew would break the finality of a refusal whenever the version has meanwhile reached the expected one.

The record of such a refusal now has a checksum of the conditions, and a write with others gets `REQUEST_ID_CONFLICT`. That costs 6 bytes in the record. 0.3.0 copies records as bytes
and ignores the field, so it needs no feature level. `RequestIdTest.writeWithTheIdOfARefusedConditionConflicts` shows it.
