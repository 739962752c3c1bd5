# The status page counted removed messages as progress

- Date: 2027-01-10
- Summary: A group's progress has only its done and skipped messages.

A model found it as a tester. A group whose only message had been purged showed "1 of 1", although it could no longer finish.

**Cause.** `createProgress` added `removed_count` to the value, and not only to the total.

**Fix.** It counts only in the total.

**Test.** `StatusPageTest.removedMessageIsNoProgress` failed before.
