# A first pipeline from the manual alone

- Date: 2027-01-10
- Summary: A new user's scheduled pipeline gave the right report in both layouts, through a poison task and killed servers.

The user was a model, which read only the manual and `--help` until it had written the pipeline and run it in `packed`. It ran commit b516f5ebd with `wayline dev --store-profile s3-standard` and server heaps of 512 MiB.

A cron occurrence fanned out into 24 Python tasks in two queues, under a shared limit of 3. One input was malformed. With the CLI, the user found the dead letter and its error,
paused the queue, replaced the worker, redrove the group, resumed the queue and received the report. `awk` computed the expected sum, 94,836, and the handlers logged their starts and ends. Each row ran once.

| Layout | SIGKILL of servers | Report | Its versions and follow-ups | Most handlers at once | Handler starts |
|---|---|--:|--:|--:|--:|
| `packed` | One each in the fan-out, after the pause and after the resume | 94,836 | 1 and 1 | 3 | 27 |
| `objects`, with `--store-faults` | All three in the fan-out, and one each after the pause and the resume | 94,836 | 1 and 1 | 3 | 27 |

The 27 starts are 24 successes and the poison task's 3 failures, so no kill restarted a task.

## Finds

- The manual did not say how to kill or replace a server of `wayline dev`, that `pending_count` omits dead letters, or that a report needs a key to be stored by its completion.
- It said that `queue messages` lists all of a group's messages, but the default is 100.
- A comparison with the manual of 27bebc01 found lost details, such as the required reason of a pause, the time zone of an occurrence and the longest retry delays. They are restored.
- After the `packed` run, `wayline dev` had not exited 25 s after SIGTERM. `ChildProcess.killProcess` waited in `Process.onExit` for a server that had been killed earlier, and whose process ID another process had by then. This happened once.
