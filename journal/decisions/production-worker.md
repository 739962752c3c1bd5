# One Python worker for several queues

- Date: 2027-01-10
- Summary: Each queue keeps its own loops, which share slots. Isolated handlers run in reused, spawned processes, and the task stays in the worker.

## Problem

A pipeline with six queues needed six workers, each with its own concurrency. No exception could end a message's retries. A handler that was stuck in C code ended the whole worker after `kill_delay`.
The rejected options were judged by reasoning, and not built.

## Sharing the concurrency

No call polls several queues, and an open poll cannot be withdrawn for free.

| Option | Why not |
|---|---|
| Each loop polls the queues in turn, without waiting | An empty dequeue costs a store write and about 100 ms, for each idle queue and task |
| Every queue always polls, and a task waits for a slot | A busy worker would hold keys that an idle one could serve |
| Every queue polls whenever a slot is free | With a backlog in Q queues, each completion causes Q deliveries and Q − 1 refunds |
| **A queue with a backlog reserves a slot before it polls; an idle queue has one poll, without a slot** | Chosen. A refund happens only when an idle queue's task meets a full worker |

A completion takes its queue's next task in the same call, unless a waiting queue has no slot, or two fewer. With as many slots as queues, equal shares therefore cost no extra call.

## Processes

| Question | Chosen | Rejected |
|---|---|---|
| How does a process start? | `spawn`, and it is reused until a call fails | `fork`: it inherits the locks of the renewing threads. One for each task: an import of a large library takes seconds |
| Who owns the task? | The worker, which performs the child's calls | A client in the child: two processes would number the writes and decide the lease's validity |
| Who kills it? | The call's `HandlerWork`, like any subprocess, so suspension, loss and timeouts need no second mechanism | |
| What if the worker is killed? | The kernel kills the child's process group when a pipe closes | A thread in the child: it needs the GIL |

My first version returned a process to the idle list inside the call. The call's timer could then still stop it, and never continue it. The loop now returns it after the timer has ended.

A tester (a model) found three more mistakes. A fork of the child answered on the shared pipe, so each later task committed its predecessor's result. The child ran past its lease while the worker was stopped; the backup process now kills it.
And SIGTERM to all processes failed the running attempts.

## Permanent errors

A nack has a new field, `dead_letter`. The server treats the attempt as the last one, so ordered queues and groups need no new rule.

## Test doubles

Both testers run the real task class against a small server in memory. They repeat the server's checks of follow-ups, because the server needs Java 25 and cannot be embedded. Tests run the same handlers against the tester and a cluster, and compare the results.

## Pinned dependencies in Java

The public API has protobuf types, so relocating protobuf changes it. `wayline-client` stays as it is, and `wayline-client-shaded` relocates everything. The manual's examples run on it beside Netty 4.1 and protobuf 3.25, where the plain client fails.
