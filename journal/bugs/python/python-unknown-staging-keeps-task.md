# A task stayed held after its checkpoint's staging had an unknown outcome

- Date: 2027-01-09

A model found it as a tester. After `complete` raised `OutcomeUnknownError`, a loop without `with task:` did nothing, as documented. The task was
neither completed nor delivered again, and its key stayed held.

The error came from the call that stages a large state, and only the completion itself ended the extension after an unknown outcome.

Both now end it, so the delivery expires. It costs nothing. The Java client had the same bug, and has the same fix.

Tests: `test_unknown_staging_ends_the_extension_of_its_task`, `StateTransferTest.unknownStagingEndsTheRenewalOfItsTask`.
