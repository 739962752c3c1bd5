# A dequeue was answered as empty while messages were ready

- Date: 2027-01-09

A model that tested real servers under faults found two cases. During a store outage, a dequeue got 200 without messages from a queue with 50 ready ones.
And a server that was cut off from its peer answered over 30 dequeues in a row as empty, after an acknowledged enqueue through that peer.

There were four causes, and the last two came from reading every reply that skipped the commit.

| Cause | Fix |
|---|---|
| The empty reply to a first attempt took no commit, so a stale owner never noticed that it was stale | Every empty reply is recorded and committed |
| Near its deadline, a dequeue was answered as empty although reads were pending or no search had run | It gets `UNAVAILABLE` |
| A partition answered the search from its cache, and a wait of 2 s or more had no search | A count of 0 waits for a commit, and every wait ends with a search |
| A long poll that waited for a slot on its first server was answered there as empty | It goes to its partition when its wait ends |

## Cost

An empty dequeue takes one write on its partition, shared with whatever else arrives, and a record of about 22 bytes for 370 s. A lone consumer that polls for 20 s
costs 180 writes an hour, where it cost none. A fleet costs at most one write for each poll, and at most continuous writing on each partition: about 16 writes a second at 62 ms.
A queue with several partitions adds one write on each for a search. One search serves every poll that was waiting when it began, so long polls cause about one for each
`wait_ms` and partition with consumers. A short poll that is empty takes about two writes of latency there, and one otherwise. These figures are calculated.
A hint takes a write too, so consumers move between partitions more slowly.

## Mistakes

- A search for each ended wait took 1,522 writes in four minutes, for 40 idle consumers on 3 partitions. Sharing a search that began during the wait fixed that.
- One commit now ends many polls together. The coordinator saw a partition without consumers in the moment before they returned, and moved 2,876 of 4,500 for nothing.
  A partition now counts them as idle for up to 200 ms.
- Two cases of `FairSchedulingTest` expected the empty reply near the deadline. They now expect the refusal, and then the empty reply. `QueueFloodTest` now starts its idle
  consumers 500 ms apart, because polls that end together share a write, which made its baseline unrepeatable. Its limits are unchanged.

## What remains

Both come from reading, and neither was reproduced. A task that was set aside because its key was held stays aside until that key's owner reports the release, and a stale owner
learns of it only at its next commit. A search can miss a message that moves between two other partitions while their answers are more than a commit apart.

`EmptyDequeueTest` shows the first three causes. `SuddenLoadTest` runs the fourth path, but no test shows its wrong answer.
