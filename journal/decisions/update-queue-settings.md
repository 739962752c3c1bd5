# Clients send only the settings that change

- Date: 2027-01-10
- Summary: The new operation `UpdateQueueSettings` keeps omitted settings, so a repeat is the same request and the clients read nothing first.
- Supersedes: java-repeated-update-conflicts.md

**Problem.** `ConfigureQueue` resets two omitted settings, so the libraries read the settings and sent all of them. A repeat after another change was a different request and got a conflict, and a concurrent change could be overwritten.

| Option | Result |
|---|---|
| `ConfigureQueue` keeps omitted settings | Breaks the programs that reset a limit by omitting it. The libraries of 0.4.0 cannot send a 0 over gRPC |
| A field mask in `ConfigureQueue` | A server of 0.4.0 ignores it over gRPC, and would silently remove `max_attempts` |
| A new operation with optional fields | Chosen. An old server refuses it. It waits for feature level 4, since the catalog merges the settings |

Java's `updateSettings` took a function on the present settings. The first version gave it a builder with marker values instead. A model, as a tester, showed that halving `max_in_flight` then removed the limit.
So that overload keeps its read, and a new one takes a `QueueSettingsUpdate`; the CLI uses the new one.
Both operations now answer with the recorded settings, so a retry also has its first `partitions`.

Tests: `QueueSettingsTest`, `WorkQueueTest`, `CliCommandsTest.administersAQueue`, `test_configure_sends_only_the_given_settings`.
