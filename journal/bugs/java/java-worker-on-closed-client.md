# A Java worker never stopped after its client was closed

- Date: 2027-01-09

**Found by** a model that read the code; a test reproduced it.

**Symptom and cause.** A closed client refuses each dequeue as `UNAVAILABLE`, which the worker retried about once a second for ever. Its
threads kept the JVM alive.

**Fix.** A failed dequeue on a closed client stops the worker, and `awaitTermination` throws it. It costs nothing.

**Test.** `StopTest.workerOfAClosedClientStops`.
