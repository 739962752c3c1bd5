# The repeat of an applied `updateSettings` was refused as a conflict

**Found by** a model that read the code; a scripted server reproduced it.

**Symptom and cause.** `updateSettings` and `wayline queue configure` read the settings and send all of them. If another setting changed
between an unknown call and its repeat, the repeat was a different request under the same ID. It got `REQUEST_ID_CONFLICT`, although the update had been applied.

**First fix.** After a conflict, an update that changes nothing in the settings just read was `Applied`. The conflict stayed if the update had been overwritten as well.

**Fix.** The catalog's record has the settings that the first call stored, and the conflict now returns them as `Failure.recorded_settings`. If the update changes nothing in those, they are its result.
The comparison ignores presence, because a server omits a disabled `ordered_by_key` or `max_in_flight`. The first fix remains for records of 0.3.0, which have no settings. Python's `configure` takes no request ID.

**Cost.** One field in the API, and nothing in the store. `update` runs a second time after a conflict.

**Limit.** A relative update, such as adding 1, asks for another value at its repeat. That is a different request, and gets the conflict.

**Rejected.** A request with only the given settings would have another fingerprint on a server of 0.3.0. An ID derived from the settings that were read would apply the repeat again.

**Tests.** `CliCommandsTest.repeatedConfigurationReturnsItsFirstResultAfterOtherChanges`, which replaces the expected failure on real processes, and `WorkQueueTest.repeatedUpdateThatIsInEffectDoesNotConflict`.
