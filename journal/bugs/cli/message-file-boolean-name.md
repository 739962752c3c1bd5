# A message file accepted `"unique_id": false`

- Date: 2027-01-09

A model noted this as a tester. `JsonFormat` reads `false` as the name "false", so such messages shared one key, or were dropped as duplicates of each other.

**Fix.** A boolean is refused as `key`, `group` or `unique_id`. A number stays its text, as in 0.3.0. It has no cost.

**Test.** `MessageFileTest.namesTheLineAndTheCause`.
