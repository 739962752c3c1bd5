# With a token for the queue alone, Java's `downloadState` was refused

- Date: 2027-01-10
- Summary: It falls back to the state that came with the task.

A model found it as a tester. `getState` and Python's `download_state` had that fallback, and `Checkpoint.downloadState` now has it too.

**Test.** `ProgressTest.tokenForTheQueueAloneDownloadsTheGrantedState` failed before.
