# Containing a bad worker

- Date: 2027-01-08
- Summary: Which endings of a task use an attempt, how a failing worker backs off, and how a hung handler is ended.

## Problem

`wayline work Q -- ./no-such-script`, beside 20 healthy slots, made 146 dead letters in 45 s: a worker that fails in milliseconds takes more messages than
workers that do the job. Three graceful restarts made a healthy task a dead letter, and a hung handler was renewed for ever.

## Which endings use an attempt

| Ending | Attempt | Why |
|---|---|---|
| An exception, a status other than 0, `task_timeout`, a damaged checkpoint | Counts | The message may be the cause, so it must be able to become a dead letter |
| The command could not be executed, or its files could not be written | Refunded | No message can cause it |
| A signal to the worker, a lease lost by the local clock, a delivery that no handler saw | Refunded | An interruption |
| The worker is killed | Counts | Nobody is left to say why, and the message may have exhausted its memory |

Status 126 or 127 does not mean that the command did not start: a script that calls a missing program has the same, possibly for one message only, and a refund would then repeat it for ever. The
start script sets an `EXIT` trap, which runs only if `exec` fails. That worked in dash for all four kinds of failure tried, and in bash for one of four until `shopt -s execfail` was added.

## Backoff

| Option | Why not |
|---|---|
| Exit after some failures | An outage of a database would end every worker |
| Count consecutive failures | One poison message in a quiet queue would drive a healthy worker to the longest pause |
| Count failed first attempts | A worker that gets only redriven messages would never pause |
| Count the distinct messages that failed since the last success, across the worker's slots | Chosen |

The pause starts at the third message with 0.5 s, and doubles to 32 s. At that limit a broken slot fails 2.5 messages a minute. The cost is that a run of many
poison messages with no good one between them drains at that rate too.

Dead letters after 45 s, of 3,000 messages on `wayline dev`; one run each, side by side on a busy machine:

| One slot that runs | 7ed5091's CLI | Now |
|---|--:|--:|
| `./no-such-script`, beside 20 slots of `sleep 2`, with `max_attempts=3` | 314, in 1,780 attempts | 0, in 10 attempts |
| `false`, with `max_attempts=1`, which shows the backoff without the refund | 1,706 | 9 |

## Ending a hung handler

The timeout's clock stops while the lease is suspended; otherwise an outage would fail healthy jobs. The nack waits until the handler has returned or the
validity that it was promised has ended, because an earlier one would break P1.

Java interrupts the thread, and the CLI signals the session. Python has two partial means. A signal ends a blocking call, but only on the main thread. `PyThreadState_SetAsyncExc` reaches any
thread, but only between bytecodes. It uses whichever applies. Neither reaches a call that holds the GIL, so the backup process gets the deadline too and stops renewing.

## Draining in the libraries

`wayline work` owns its process, so it drains on SIGTERM by default. A library does not, and a handler that it installed would replace the application's. So draining is explicit there: `grace_period` in Python, and `Worker.drain` in Java.
