# `work` and the Java worker started a task after their stop

- Date: 2027-01-09

A model found it as a tester. SIGTERM came while a completion waited in a 4 s store outage, and `work` then started the command of the completion's `next` task.

Both loops tested for a stop only before they asked for a message. They now also test before they run one, and refund it, as Python's worker does.

`WorkCommandTest.refundsTheNextMessageOfACompletionThatOutlastsSigterm` and `StopTest.workerRefundsTheNextMessageOfACompletionThatOutlastsItsStop` failed before.
