# The repeat of an applied `updateSettings` was refused as a conflict

- Date: 2027-01-09

**Found by** a model that read the code; a scripted server reproduced it.

**Symptom and cause.** `updateSettings` and `wayline queue configure` read the settings and send all of them. If another setting changed
between an unknown call and its repeat, the repeat was a different request under the same ID. It got `REQUEST_ID_CONFLICT`, although the update had been applied.

**Fix.** After a conflict, an update that changes nothing in the settings just read is `Applied`. It costs nothing.

**What remains.** The conflict stays if the update is not in effect: it was overwritten as well, or it is relative, such as adding 1. The
client cannot tell that from an ID that was reused for another update. Reporting `Unknown` was rejected, because no repeat could ever settle it.

A fix needs a request that has only the given settings. `max_attempts` and `max_messages_per_item` have no presence, and their omission resets them, so that needs a new field
in the API and in the catalog's command, at feature level 3. It was not built. An ID derived from the settings that were read was rejected, because the repeat would be applied again.
`testing/known-issues/cases/cli_repeated_configure_conflicts.py` is expected to fail.

**Failed attempt.** The conflict returned the settings that the first call had stored, and the client took an update that changed nothing in them for a repeat. That fixed this case.
But those settings include the ones that the first call only kept. A tester, a model, showed that another update under the same ID then exited with 0 and was never applied. A false success is worse, so it was undone.

**Test.** `WorkQueueTest.repeatedUpdateThatIsInEffectDoesNotConflict`.
