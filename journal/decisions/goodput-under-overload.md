# Goodput under overload

- Date: 2027-01-10
- Summary: Producers follow a congestion signal, enqueues are refused at once or not at all, and a completion with `next` waits as new work.

## Problem

At twice the fleet's load, three servers of 0.4.0 delivered half as many messages as at its normal load. Refused enqueues waited 7 s and were retried, the Java window never fell below 64 calls, Python had no window,
`next` started jobs at the priority of ending them, and uploads yielded to the saturated loop. This entry replaces only the latency-based window of [the flood's entry](tenant-flood.md).

## Changes, and what each gained

The model is `testing/simulation/run model`, on the virtual clock, with one seed. It has no garbage collection and no retry timeouts, so it falls far less than real servers did.

| Change | Measured by itself |
|---|---|
| An upload writes until the socket is full | A prototype with one large slice: 13,264 to 20,756 follow-ups/s on two saturated real servers (one simultaneous pair). The final code was not measured alone |
| `is_congested` after 300 ms, and windows down to one call | Model A: refusals 0.05 to 0 a cycle; no change of the goodput (1,815 and 1,757 cycles/s) |
| A completion with `next` waits as new work, and a task costs a turn's share as its completion does | Model A, with the windows: 3.7 to 4.0 follow-ups a cycle (4 are due); delivery p99 13 to 6 s; completion p50 760 to 360 ms. Early refusals were on too |
| An enqueue that would wait over 2 s is refused at once, with a growing delay | Model B, seconds 20 to 25: 73 to 200 cycles/s; 60 to 15 attempts a cycle |
| `TaskWindow` | Model C: completion p99 4.5 to 2.5 s, delivery p99 15 to 9 s, **8% fewer cycles and 4% fewer follow-ups** |
| A long poll may spend its wait in admission | Model C with 24 workers: refusals up to 2.1 to at most 0.16 a cycle; 740 to 930 cycles/s |
| Enqueues without `partition_count` wait for a partition's slot | `SuddenLoadTest`; no speed was measured |
| `ackAndDequeue` and `ack_and_dequeue` | One round trip for a batch instead of two. The bench's consumers already called that way, so it changes no figure: it makes the bench true |

- A: `--layout packed --cores 1 --shards 16 --slowdown 4 --rate 1500 --rate-factor 3 --producers 100`
- B: `--servers 1 --cores 1 --rate 400 --slowdown 3 --rate-factor 4`, whose producers have no window and never give up
- C: `--layout packed --servers 1 --cores 1 --shards 4 --slowdown 4 --rate 550 --workers 12 --enqueue-batch 100 --initial-tasks 70000 --rate-factor 0`

**The signal is explicit.** A window that follows latency needs the unloaded latency, which a client that starts in an overload never sees, and a slow store would shrink it to one call. A window shrinks only while over half
of its replies are congested, so one slow server of three does not slow the enqueues to the others. Servers of 0.4.0 send no signal, so during an upgrade only their refusals shrink a window.

**Consumers are not recognised by `max_messages`.** Acknowledgements and relays stay urgent, and each queue's polls are a flow of their own.

**A flow pays before its call starts.** It used to go into debt, which an emptied flow never repaid, so batches of 1,000 tasks were never delayed.

## Wrong guesses

| Tried | Result |
|---|---|
| A fixed `retry_after_ms` of 2 to 6 s | Model B fell to 131 cycles/s at seconds 10 to 15, against 287 with the old wait of 7 s. Holding a call had been a better pacer than a short delay |
| Each refusal reserves the next free time at the flow's rate ("Pace producers by the servers' congestion signal") | 254 cycles/s there. But after a total crash, retries went on for 6 s on a server with spare CPU time, probably because one slow sample delays all later retries |
| A first delay of 1 s, whatever the queue's wait | `CpuOverloadTest` freed a dead holder's key after over 60 s in one seed of 20, twice. Attempts alone saturate its loops. The delay now starts at the queue's wait |
| `TaskWindow` with a target of 500 ms and a growth of 20% a second ("Limit tasks in flight while their completions wait") | Model C had intervals of 197 and 349 cycles/s with a third of the CPU time idle, against at least 847 without it |
| Charging a batch only at its first server | Real servers accepted 2.3 tasks for each completed one: the least busy server admitted all that it got |

`TaskWindow` stays although it costs cycles in the model, whose clients never time out. Without it, a real run at three times the load had a wait p99 of 10 to 13 s, and the Python library repeats a call after 3 s.

## Real servers

Three servers of one core, on a machine that other builds shared, so the cores' speed varied by 30% or more. The compilers ran on the generator's cores. One run each. These are diagnoses: the reference is a fixed rate
near the highest, not a search's result.

| Load | Reference, cycles/s | Goodput fraction at 2 times | At 3 times | Interrupted jobs |
|---|--:|--:|--:|--:|
| `peak-small`, single enqueues, `packed` | 10,560 offered, just beyond the limits | 1.02 | 0.99 | 0 |
| `peak`, 10,000 TLS connections, batches of 1,000, `packed` | 4,224 | 1.20 | **0.88** | 0 |

The first row's generator was beyond its limits in both overloads, and excess enqueues failed after 22 s in the client: 238,000 and 669,000. In the second row's last 10 s, the generator's CPU time for each cycle doubled too,
so the machine was probably slower; that is not proved.

Both rows predate the final rule for the retry delay. A third, `peak` in `objects`, is void: the machine's load average was over 300, and its reference rate already collapsed.

`overload.json` at scale 0.5 in `objects`, with the final code, had no failed call and no lost lease. Its delivery p99 was 19.3 s, and its worst 5 s had 1,946 of the 2,000 cycles/s offered. The backlog ended at 10,245,
as before the overload.

Four searches ran side by side on a quiet machine of 32 cores, before `TaskWindow` existed. One process was killed, probably for lack of memory, and the others reached their time limit before any overload. In `packed` with single enqueues, a probe passed
at 10,179 cycles/s, and two full trials then delivered 5,566 and 7,406. I could not tell whether the machine's memory or the servers caused that.

## What remains

- No search with overloads has finished, in any layout. [Later runs at fixed rates](weights-in-a-full-cluster.md) kept 0.96 or more of their goodput, once the weights stayed.
- A profile at saturation shows only about a fifth of the CPU time in the starts that admission controls. Commits and sockets take the rest, so a loop's round lasts far longer than a slice, also for acknowledgements.
- With a stored backlog and over three times the workers needed, follow-ups still lag in the model: 3.5 to 3.9 of 4 a cycle on one server, and about 2 on three servers whose CPU costs are six times the real ones.
- `TaskWindow` sees only the completions that clients send to its own loop.
