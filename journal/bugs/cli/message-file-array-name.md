# A message file accepted `"key": [""]`

- Date: 2027-01-09

A model found this as a tester. The line became a message without a key, although an empty key is refused.

**Cause.** `JsonFormat` reads an array of one string as that string, after the check for empty names.

**Fix.** The check also refuses an array, for `key`, `group` and `unique_id`. It has no cost.

**Test.** `MessageFileTest.namesTheLineAndTheCause`.
