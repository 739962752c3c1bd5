# Four tests had become less strict

- Date: 2027-01-09

Models found these when they checked the changes to existing tests.

| Test | Had become | Now |
|---|---|---|
| The simulation's log | With a paused server of feature level 1, any server could report a damaged witness | Only that process may |
| The simulation's audit | Keys expired before the checkpoints of the last drain were read | It reads the keys before and after that wait |
| `SlowRelayTest` | It waited 120 s, and limited the writes of each epoch but not the epochs | 90 s again, with at most two epochs of the destination and 20,500 writes |
| `HotLeaseTest` | A grant after a reservation had no time limit | 100 ms, plus the reservation's 250 ms if its waiter does not return |

`SlowRelayTest` allows two epochs because the destination changes its owner once in that run, and a new owner writes the items again.
