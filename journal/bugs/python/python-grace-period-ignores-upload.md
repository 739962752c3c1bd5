# Python's `grace_period` did not end the upload of a returned checkpoint

- Date: 2027-01-09

**Found by** a tester, a model, on real processes: 50 MB at 2 MB/s with `grace_period=2`. The worker was killed, and its task became a dead letter.

**Cause.** The timer covers only the handler, and the upload follows its return. Java's `drain` already interrupts the upload.

**Fix.** A staged upload checks the grace period before each attempt and each chunk, and the task is then refunded. That covers `wayline.aio` too. A silent server delays the check by one attempt's timeout.

**Mistake.** The first version gave `Request` a function as a default value, which the backup process cannot serialize. The worker's tests caught it. The second also checked an upload inside the handler, and a tester showed that `except Exception` then took the error for a failure. The check now starts after the handler's return.

**Test.** `test_grace_period_ends_the_upload_of_a_checkpoint`.
