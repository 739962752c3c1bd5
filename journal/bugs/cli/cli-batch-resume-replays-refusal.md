# A split `enqueue-batch` could not be resumed after a refusal

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom.** One line of a large input named a group that did not exist. After the user created it and repeated the command with the options
of the error, the command was refused again. Without those options it would have duplicated the other requests of the round.

**Cause.** The error named the start of the round and its request ID, and the server had recorded the refusal under that ID.

**Fix.** Requests are sent one at a time, so the error names the start of the failed request. After a refusal by a group it names no request
ID. It costs nothing.

**Test.** `BatchEnqueuerTest.remedyStartsAtTheRefusedRequest`.
