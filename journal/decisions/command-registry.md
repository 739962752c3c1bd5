# One declaration for each command

- Date: 2027-01-10
- Summary: An option in `command.proto` gives each command's entity, priority and memory use, and a root dispatches once.

## Problem

A dequeue passed `CombinedMachine`, `SharedRootMachine`, `Partitions` and `PartitionMachine`. The first guessed the entity from an empty `key`, and the second sent whatever it did not know to
the partitions or the catalog. `RootHost` listed operations twice more. `QueueSettingsRules` named each setting. A new operation or setting could be missed in any of them without an error.

## Options

| Option | Result |
|---|---|
| Options on the command's field, read into `CommandType` | Chosen. Public RPCs are declared the same way, and a command without an entity stops the server at its start |
| A Java table with a method reference for each operation | Not built. Every handler and its class would become public, for the one table in `node`. So each entity keeps one switch, which is its table of handlers |
| One `.proto` file for each entity, with typed replies | Not built. It is compatible on the wire, but renames every nested type in the classes of the partition, which were being rewritten at the same time |

## Result

`SharedRootMachine` is gone, and settings merge by their descriptors. The simulation's schedules did not change: two tests that failed by a narrow margin before the change failed with the same numbers after it.
`Reply` is still one message for all operations. [Contributing](../../CONTRIBUTING.md#adding-an-operation) has the recipe.
