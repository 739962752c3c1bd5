# A retried group call returns the present status

- Date: 2027-01-09

**Not a bug.** A model noted that the retry of `CreateGroup`, `CloseGroup` or `CancelGroup` returns the group's present state and counts, although a retry "returns the first result".

The paragraph of [the API](../../../docs/api.md#retries) that makes this promise ends with "A group's status is current too", and did so in 0.3.0. The outcome is recorded: `Groups.applyRequest`
replays an acceptance or a refusal, and runs no rule again. So the retry of a refused close stays `NOT_FOUND` after the group is created, and does not close it.

The status is read after a round over the group's members, which starts only once the record is committed. The first attempt thus reports a later status too. Nothing was changed.
