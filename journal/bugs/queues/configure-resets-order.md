# `ConfigureQueue` dropped an omitted `ordered_by_key` or `max_in_flight`

- Date: 2027-01-09

A model found this in an independent check, and it was then documented as a limit. A call that changed only `max_attempts` ended the queue's order and its limit.

The request replaced all settings but `partitions`. Both fields have presence in the request, so the catalog now keeps the one that is absent, and `false` or 0 disables it.

A server of 0.3.0 removes a disabled setting before it calls the catalog, where that looks like an omission. So the catalog keeps omitted settings only from feature level 3; until then the documented behaviour of 0.3.0 applies.
A program that relied on the reset must now send `false` or 0. The CLI and the Python client already do.

`QueueSettingsTest.orderAndLimitStayUntilTheyAreDisabled` fails without the fix.

A model found as a tester that this fix made a retry's reply mix its own settings with a later request's `ordered_by_key` and `max_in_flight`. The catalog's request record now has the stored settings.
`QueueSettingsTest.retryReturnsTheFirstSettingsAfterAnotherChange` shows that.
