# An upload that outlasted the request records got a wrong outcome

- Date: 2027-01-09

A model that tested real servers streamed writes for 380 s. The retry of a lease's applied first write got `INVALID_ARGUMENT` with `not_applied`, and the advice to add a `sequence`, which would have applied it twice.
And the only attempt of a write with `expected_version=0` and `max_version=0` got `OUTCOME_UNKNOWN`, so it could never be applied.

| Cause | Fix |
|---|---|
| Three refusals were restated as unknown when the record might have expired, but not the one for a lease's second unordered write | It is restated too. A checksum that does not match is still `INVALID_ARGUMENT` |
| A request without an ID got its time at its first byte, and so fell below the horizon | It gets it at its last byte, since no other attempt exists |
| `expected_version=0` counted as a condition that can recur, even with `max_version=0` | Every write exceeds that limit for ever, so such a write needs no record |

None of this costs anything. I rejected treating any `max_version` that equals the present version as safe: a write that was applied below it, and then deleted, would be applied again.

A write with a generated ID, `expected_version=0` and a higher `max_version` therefore still ended as unknown. It is now judged without a record if its lease has not written, because then no earlier attempt was applied.
So is one without `max_version`, which [only a lease's first write](../state/late-create-after-delete.md) may be.

**After a delete under the same lease**, the stored key was the same as after an applied attempt and a delete, so a write with a `max_version` stayed unknown, however often it was sent with a new ID.
From feature level 3, a delete stores in `Lease` the latest time of any request ID that its root has recorded, its own included, and the next write clears it. A request with a later time had no attempt before that delete, and
none was applied since, so it is judged without a record. That costs 7 bytes in the key's row. The delete's own time would not do: an attempt with a later ID can have been refused before it, and must never be applied.

A write whose ID is not later than that time still ends as unknown, as when the delete runs during its upload. A new ID then succeeds.

`SlowUploadTest` shows the fixes, and that a late retry from either side of the delete is not applied.
