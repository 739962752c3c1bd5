# Unsequenced tasks count by their own delay, and a backlog refuses the order

- Date: 2027-01-10
- Summary: The sequencer counts its delayed arrivals, so no count pauses producers, and `ordered_by_key` cannot be turned on while a queue has messages.
- Supersedes: unsequenced-tasks-count-as-ready.md

**Problem.** A new task of an ordered queue is ready, delayed or blocked only once the sequencer has read its key's row. `GetQueue` paused all producers until then, and the gauges counted up to 14,000 delayed tasks as ready.

| Option | Result |
|---|---|
| A new field `unsequenced_count`, outside the other counts | Built first. `delayed_count` was 9,538 of 10,000 and 11,508 of 14,000 in `KeySequencerTest`. A program of 0.4.0 that adds up the counts could take a queue for drained while its last follow-up was unsequenced |
| The same field as a part of `ready_count` | Not built. Such a program would see delayed tasks as ready, also in `GetQueue` |
| An unsequenced task with a delay counts as delayed, and any other as ready | Chosen. It needs one stored counter and no new field, every total is right, and the existing tests of `GetQueue` pass without the pause |

What remains inexact lasts until the task is sequenced: a delayed task behind another of its key counts as delayed, not blocked, and so does one whose delay has ended meanwhile.
The counter is stored from feature level 4. It is clamped to the number of arrivals, so those from before that cannot leave an error.

**The setting.** A backlog that gets the order is converted at about 2,500 tasks a second, without priorities or right counts. So the server first counts the queue's messages, and sends the result with the change.
The catalog refuses, and records that. A refusal by the counting server itself would not be final, and would deny a retry of a change that was applied. Closing the partitions during the change would exclude racing enqueues, but needs a two-phase protocol;
the few messages that race are converted as before. 0.4.0 would replay the recorded refusal as `NOT_FOUND`, so it waits for feature level 4.

Tests: `KeySequencerTest`, `QueueSettingsTest`. The simulation now sets the order at the start in half of its ordered runs, since most later attempts are refused.
