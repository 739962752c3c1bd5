# A long wait ended in an outage of over a minute

- Date: 2027-01-09

**Found by** a model that read the code; a scripted server reproduced it.

**Symptom and cause.** A wait is a series of calls of at most 60 s, and the failure of one ended it. So `acquireLease` with a wait of an hour, or
`lease run` with none, failed 90 s into an outage, although the timeout is documented to start after the wait. `dequeue` and `awaitState` did the same.

**Fix.** `LongWait` continues after a transient failure while any of the wait is left. What an unknown call was granted expires. If the
wait then ends with a refusal, its outcome is still unknown.

**Cost.** With wrong endpoints, an unlimited wait no longer ends. It logs a warning with the cause for each failed call.

**Test.** `LeaseTest.longWaitOutlastsAFailedCallAndItsRefusalDoesNotSettleThatCall`.
