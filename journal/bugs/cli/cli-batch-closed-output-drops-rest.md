# `enqueue-batch | head` reported success after part of its input

- Date: 2027-01-09

**Found by** a model, as tester of the clients.

**Symptom.** With a closed standard output, the command said "the operation succeeded, but standard output could not be written" after
40,000 of 100,000 messages. The rest was never sent, and the error gave no `--resume-after`.

**Cause and fix.** The failure to print the first round's IDs ended the command. It now sends all rounds, and then reports that failure
with status 1. It costs nothing.

**Test.** `BatchEnqueuerTest.enqueuesEveryRoundWhenOutputFails`.
