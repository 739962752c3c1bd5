# The CLI crashed when its standard input was closed

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom.** `wayline queue enqueue jobs <&-` and `state put` ended with a segmentation fault.

**Cause.** The first file that the JVM opens gets descriptor 0, so the command read one of the JVM's own files as its value, and closed it.

**Fix.** The launcher opens `/dev/null` on a closed standard descriptor, in the direction in which it is not used. The command then fails with
"Bad file descriptor". A readable `/dev/null` was rejected, because `queue enqueue` would add an empty message.

**Test.** `CliCommandsTest.explainsBadInput`.
