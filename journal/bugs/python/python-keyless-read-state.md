# `read_state` failed for a message without a key

- Date: 2027-01-09

A model found it as a tester, before any release had it. A handler that starts with `task.read_state()` made dead letters of such messages.

Since [reads go to a server](python-lease-read-state-stale.md), the handle sent `GetState` with an empty key.

`read_state` and `download_state` now return None without a call, as in 0.3.0. Java's `getCheckpoint` has always refused such a message.

Test: `test_message_without_a_key_has_no_state`.
