# A task committed another task's checkpoint file

- Date: 2027-01-10
- Summary: A handler's process is reused only after its task's completion.

A model found it as a tester. With `isolation="process"` and a scratch file for each process, 4 to 12% of 3,000 tasks committed another task's checkpoint or an empty one, without a fault or an error.

**Cause.** The child went back to the idle list when its handler returned. The worker reads a returned `Path` later, so another loop's task could overwrite it first.

**Fix.** `reserve_process` keeps the child until the completion has been sent. A path under `/dev/fd` or `/proc/self` named a file of the worker's process, so the child now resolves the path's directory.

**Elsewhere.** Python's threads and Java's worker read the file on the handler's thread before its next call, and `work` gives each command its own directory.

**Cost.** A worker that used to share a child between overlapping tasks now has one for each, up to its `concurrency`.

**Tests.** `test_process_is_not_reused_before_its_file_is_read` and `test_descriptor_path_names_the_file_of_the_child` in `test_handler_process.py` failed before.
