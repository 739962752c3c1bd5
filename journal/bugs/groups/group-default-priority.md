# A repeated `CreateGroup` was refused for stating the default priority

- Date: 2027-01-09

A model found this as a tester. With `"priority": "normal"` in only one of two calls, the second failed with "exists with other follow_ups".

**Cause.** A group stored the fingerprint of the request's literal encoding.

**Fix.** At feature level 3, the fingerprint omits the default priority. The command has the literal one too, so an identical
repetition still matches an older group. An older group that states `normal` matches only that.

**Cost.** One more checksum for each call, and one field in the command.

**Test.** `GroupsTest.repeatedCreationMayStateOrOmitTheDefaultPriority`.
