# An empty pipe erased a checkpoint, and an empty key made a plain message

- Date: 2027-01-09

**Found by** a model that read the CLI, and then reproduced it.

**Symptom.** `producer | wayline state put key --file /dev/stdin` stored an empty value when the producer failed without output, although
`--file -` refused it. `state stage` and `queue complete --state-file` had no check at all. In a message file, `"key": null`, which is what
`jq` gives for a missing field, made a plain message that ran without its key's lease, while `--key ''` was refused.

**Cause.** The check for empty input compared the path with `-`. Message files used protobuf's rule that empty means absent.

**Fix.** All three commands refuse empty input from anything but a named regular file, and `--staged-state` refuses the empty text that a
failed `state stage` prints. An empty regular file and an empty `VALUE` are explicit, and are still stored. A message file refuses an empty
or null `key`, `group` or `unique_id`, as the options do. A follow-up may have an empty `group`, because it passes on its task's.

A model, as tester, then saw that `group create --follow-ups` accepted an empty pipe, which fixes the group without follow-ups. It refuses
one too. `queue complete --follow-ups` does not, because a task may well have none.

The first fix also refused `/dev/null`, which 0.3.0 accepted. A model found that as a tester. That name is explicit, so it is accepted again.

**Cost.** A message file has to omit a field that it does not use.

**Tests.** `EmptyInputTest`, and `MessageFileTest`.
