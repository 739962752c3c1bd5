# A command without a key inherited the key of an outer `lease run`

- Date: 2027-01-10
- Summary: The key's variables are removed from a command's environment first.

A model found it as a tester. Under `lease run`, `work` passed the outer key, token and state file to the command of a message without a key. They are now removed before a job sets its own.

**Test.** `CliJobsTest.messageWithoutAKeyDoesNotInheritTheOuterKey` failed before.
