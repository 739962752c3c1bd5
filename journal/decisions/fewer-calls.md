# Fewer calls for idle workers and consumers

- Date: 2027-01-10
- Summary: A worker sends its next long poll in the packet of its completion, and a consumer's ack can wait for messages. Routing every busy consumer to the owner was reverted.

## Problem

A call costs about 8% of a cycle of the fleet before its root sees it ([profile](../measurements/front-end-cpu.md)): 3.5 to read it, 1.7 to decode and check it, and 3 to answer. A cycle had 2.8.
With 30,000 workers for 15,000 running jobs, four `next` in five are empty, and the worker then makes a second call.

## Options

All figures are diagnoses at a fifth of the fleet on a shared machine, by the profile's method.

| Option | Result |
|---|---|
| A completion whose `next` waits | Rejected before: it delays the completion's reply until the next task |
| A second response frame for that `next` | Not built. It saves 1.2% more than the next row, but a client that loses the second frame must send the whole completion again to learn its result |
| **The poll in the completion's batch** (7a919d19, "Send a worker's next long poll with its completion") | Commands 4.68 → 3.84 a cycle, TCP segments 8.2 → 7.6, the cost of reading −18%. All 6.47 → 6.18 of the reference, but raw 1.10 → 1.12 ms on other cores. Cycle p50 400 → 399 ms |
| **An ack that waits** (a6c2479a, "Let the next of an acknowledgement wait for messages") | Calls 2.82 → 2.69 a cycle. The ack's p50 rises from 147 to 332 ms, which is its purpose. The CPU time was within the noise of single runs |
| Routing by call rate (32b89027, "Route the calls of a client with a high call rate"; reverted) | With the single forward of an ack and its `next`, peer links 0.96 → 0.80 of the reference. But each consumer then has a connection to every server, and two survivors of the fleet already hold 15,000 of their 17,500 |
| Routing in Python | Not built. A process has a socket for each open call and server, and notices a frozen owner only by a timeout of 3 s or a whole poll. A worker with one job at a time would not route anyway |

To remove the noise between runs, one run switched the generator among three modes every 5 s, with nine or ten periods of each, and no violation:

| Mode | Calls a cycle | Commands | TCP segments | CPU ms: mean, median |
|---|--:|--:|--:|--:|
| Neither | 2.87 | 4.86 | 8.4 | 1.047, 0.996 |
| The waiting ack | 2.71 | 4.70 | 8.6 | 0.993, 1.007 |
| Both | 2.83 | 3.83 | 7.9 | 0.994, 0.972 |

The standard error of each mean is 3 to 4%. So the counts are certain, and **the CPU gain of both together, 2 to 5%, is not proven.** Neither was measured in `objects`, in a failover or at a light load:
those runs were lost when the machine ran out of memory. At a light load a worker's poll starts one commit earlier, and an ack rarely waits.

The bench's consumers no longer wait. It counts a message as waiting until its ack returns, so the wait raised the reported backlog from 2,900 to 4,000, and made it incomparable with earlier runs.
They also stand for the libraries' batch methods, which do not wait. The libraries' workers do; a6c2479a has the bench with which that was measured.

## Details that matter

- **The partition decides.** It gives `idle_partition` only while it has more waiters than messages, so a backlog is still drained with `next`, which prefetches keys. The frontend draws the partition as it draws the hint of an empty `next`.
- **The poll does not depend on the completion.** A worker whose completion is stuck could take a task that others would start at once. So the client ends the poll after 1 s, and renews no delivery before its worker is free.
  That costs a call, so it then sends no poll with completions for 30 s.
- **The two calls count as one** towards a standby connection. With a renewal they would be three, and single workers would connect to every server.
- **An ack's wait is at most 1 s and cannot be cancelled,** which keeps it out of the paths for drains and disconnections. A wait that finds nothing needs a commit of its own, so workers use it only after a message that came within a second.
- HTTP has no shared packets, so it gains only the waiting ack.

## Wrong guesses

The consumers were thought to make half of the dequeues, and the waiting ack was built first for an expected 5%. They made 0.15 a cycle: their `next` mostly delivered already.
