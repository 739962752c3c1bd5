# Listings omitted keys after a recovery on one endpoint

- Date: 2027-01-10
- Summary: `recover` now resets the key index on any number of endpoints.
- Supersedes: recover-leaves-keys-unlisted.md

After one index root went back, a real server omitted 100 of 120 readable keys without `incomplete`. The reset had been tried and undone, because every recovery then has `incomplete` for a minute,
and because an index root whose requests fail would fail the command.

That minute is a true answer, and the omission was not. An index root whose requests fail is now skipped with a warning, as in the check for lost objects. On a store without listings the scan never ends, so `incomplete` stays.

**Tests.** `RollbackTest.keyListingIsIncompleteAfterARecovery` replaces the expected failure; `KeyIndexResetTest` shows that the scan finds the keys.
